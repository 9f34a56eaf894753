# A bureau that was down at the upgrade held up the audits of every past day

Case: `u2/upgrade-with-dead-bureau-bars-archive`. The independent test of the fixes to replicas and audits found it.

**Cause.** [Audits wait for a dead bureau](dead-bureau-hides-loss.md) from the eve of the last day on which all were heard. A shard of 0.5.0 has no such day, so the wait began at its first segment.

**Fix.** A shard's first noted date takes its last segment's day for that day. Endpoints of 0.5.0 kept no marks, so none knows of more before it. A leader notes a date before it saves anything, so that a new receipt cannot move the day.

**Test.** `an_earlier_releases_days_wait_for_no_endpoint_and_later_ones_do`, in `nodes/log/src/machine/tests.rs`.

**Cost.** None. If the shard was idle before the upgrade, the wait begins on the eve of its last receipt.

**Tried.** Setting the day when an old save is read left the case failing: the last segment may be only in the entries after that save.
