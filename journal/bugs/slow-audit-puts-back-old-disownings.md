# A slow command wrote its older list of disownings over a newer one

**Found by** reading, in the independent test of the mended program's audits.

**It would show** as a `verify` or a desk that passes what the operator has just disowned, until the next audit or fetch.

**Cause.** Audits and fetches from one folder may run at once, and each wrote the list that it had read.

**Fix.** `Disowned::keep_at` takes a lock, and leaves a genuine list that is later.

**Test.** `an_audit_leaves_a_later_list_that_a_quicker_command_has_written`.

**Cost.** An empty `disowned.lock` in the editor's folder.
