# One follower filled its disk to the last byte, and a prune freed nothing there

It was read in the code, by the independent check of the mends to storage.

**How it showed.** While the others had room, a follower took commands until its writes failed. The prune then waited behind the command that it could not write.

**Cause.** Only a majority's reserve was kept.

**Fix.** A replica whose writes fail for lack of room deletes the files that another's later save has removed, if that leaves room to catch up. It then does so, as after damage.

**Test.** `a_dropped_file_leaves_a_disk_that_is_full_to_its_last_byte` and the two before it, in `infra/replica/tests/faults/disks.rs`.

**Cost.** From that deletion until it has caught up, its disk is no source for a restore.

**Undone.** At first a follower also took no command once it had only its reserve left, unless the group needed it. The independent test of that change found two new faults.
A directory replica that had fallen behind gave relays its old addresses, so 3 of 3 sends to a new bureau failed. And a log replica stayed unfit for a restore after a prune, in 2 runs of 2.
So a follower still uses up its reserve, which `known_issue_one_follower_keeps_its_reserve_while_the_others_have_room` shows.
