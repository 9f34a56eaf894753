# Audits from one folder timed out on its lock

Case: `audits/audits-at-once-time-out`. The independent test of 0.7.0's audits found it.

**How it showed.** Of 16 audits at once, far from a log of eight shards, up to 7 ended with "another command has held it for two minutes".

**Cause.** Each held the lock on `checkpoints.toml` through several calls to every shard.

**Fix.** An audit reads the file before it asks anything, and takes the lock only to write. It drops the checkpoints that it has checked, and keeps those that other audits have written meanwhile. The next audit checks them all, so a log that showed two audits two histories is still caught.

**Test.** `an_audit_that_waits_for_the_log_holds_up_no_other_and_both_are_remembered`.

**Cost.** Such a fork is caught by the next audit, and not by one of those two. That audit has more checkpoints to check.
