# One follower filled its disk to the last byte, and a prune freed nothing there

It was read in the code, by the independent check of the mends to storage.

**How it showed.** While the others had room, a follower took commands until its writes failed. The prune then waited behind the command that it could not write.

**Cause.** Only a majority's reserve was kept.

**Fix.** None. Two were undone.

**Tests.** `known_issue_a_dropped_file_leaves_a_disk_that_is_full_to_its_last_byte`, in `infra/replica/tests/faults/disks.rs`.

**Undone.** At first a follower took no command once it had only its reserve left, unless the group needed it. The independent test of that change found two new faults.
A directory replica that had fallen behind gave relays its old addresses, so 3 of 3 sends to a new bureau failed. And a log replica stayed unfit for a restore after a prune, in 2 runs of 2.
So a follower still uses up its reserve, which `known_issue_one_follower_keeps_its_reserve_while_the_others_have_room` shows.

Then a replica whose writes failed deleted the files that another's later save had removed, if that left room to catch up. But another program could take that room first.
Its disk then stayed unfit for a restore, in 3 runs of 3 of a second independent test. That is worse than a full disk. A third try would need a restore that can tell those deletions from damage.

Two more were thought through, and not built. A file of ballast frees only its own size, and the follower needs room for all that it missed before it reaches the prune.
Emptying the disk by itself is the second try again, with more lost. The runbook leaves that step to the operator, who can see that the others are sound.
