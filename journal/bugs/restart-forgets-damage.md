# A restart of the inbox made a reported loss vanish

**Found by** the independent test of the operator's tools.

**It showed** as a `status` that passed just after a restart, until the inbox had read its store through again.

**Cause.** An inbox kept the flaws that it had found only in memory.

**Fix.** Before it answers a roll call, it [notes them in the store](backup-finds-loss-status-passes.md). A process reads those copies through before it first takes stock.

**Tests.** `damage_that_was_reported_is_known_after_a_restart_until_it_is_mended`.

**Cost.** The first roll call waits for that reading. A store that takes no writes keeps no list, but fails `status` anyway.

**Options.** Failing `status` until the first inspection has ended would fail it for hours at each restart of a large inbox. That was not built.
