# One follower filled its disk to the last byte, and a prune freed nothing there

It was read in the code, by the independent check of the mends to storage.

**How it showed.** While the others had room, a follower took commands until its writes failed. The prune then waited behind the command that it could not write.

**Cause.** Only a majority's reserve was kept.

**Fix.** A follower that has only its reserve left takes no command, unless the others are too few without it. It also deletes each file that another replica's later save has removed, and then catches up as after damage.

**Test.** `one_follower_keeps_its_reserve_until_the_group_needs_it` and `a_dropped_file_leaves_a_disk_that_is_full_to_its_last_byte`, in `infra/replica/tests/faults/disks.rs`.

**Cost.** Such a follower falls behind 256 MiB sooner, and serves no reads meanwhile.
