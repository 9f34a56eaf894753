# A restore stopped a directory that only the operator could not reach

Case: `operator/restore-stops-working-directory`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** Her machine was cut off. `restore` exited 0, and ended the working directory's epoch.

**Cause.** Only the directory's own replicas were asked whether it worked.

**Fix.** If any of them is silent, the restore watches the register for 3 s. A directory that gives leases commits within that time, and is then left alone, even if she names it.

**Test.** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_the_witnesses_have_seen`, in `cli/tests/restore/doubting.rs`.

**Cost.** Up to a second or two more for such a restore.
