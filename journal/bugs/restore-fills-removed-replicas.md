# A restore with an old folder filled replicas that had been removed

Case: `operator/restore-fills-removed-replicas`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** It exited 0. The restored directory did not list two of the three, so the shard saved nothing.

**Cause.** The restore saw that the folder differed from the register, asked the dead directory, and went on.

**Fix.** It then refuses a shard with a replica that a newer copy of the directory does not list, or, with no such copy, a shard with a voter that the folder has never known. It says to restore the directory first.

**Test.** `a_folder_that_missed_a_new_replica_of_a_shard_fills_no_home_of_the_removed_one`, in `cli/tests/orders/outdated.rs`.

**Cost.** Such a restore takes two commands.
