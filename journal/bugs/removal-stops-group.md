# A removal left no majority that could write

Case: `operator/removal-stops-group`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** With one disk of three full, the removal of another replica was accepted, and the shard stopped in the middle of the change.

**Cause.** A replica counted as up if it answered.

**Fix.** The leader commits an empty entry, and goes on only once a majority of the remaining replicas has it on disk. Changes also take turns, and name the members that they expect, so that a late copy undoes nothing.

**Test.** `a_follower_that_cannot_write_fails_no_backup_and_is_not_left_to_carry_the_group`, in `infra/replica/tests/faults/failing.rs`.

**Cost.** A refusal takes 5 s.

**Passed over.** Going by `takes_commands` would refuse to replace disks that are all nearly full, just when that is needed.
