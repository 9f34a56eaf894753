# Reads stopped when a group on full disks lost its leader

Two tests of full disks found it, on a busy machine.

**How it showed.** No read was answered until there was room.

**Cause.** Every read needed a leader, and a vote must be on a disk before it is given.

**Fix.** A replica whose disk takes no command also asks the voters how far they have synced. It answers if it has applied as much as a majority has synced. In place of a round, it reads that a quorum of the witnesses holds just its state.

**Test.** `a_group_whose_disks_take_no_write_is_read_after_its_leader_dies_until_a_restore_fences_it` and the next, in `infra/replica/tests/faults/disks.rs`. The two tests of full disks no longer repeat a round.

**Cost.** On such a disk, each read makes one more call to each voter and witness.

**Left.** A replica that starts on such a disk cannot follow the recovery rule, and answers nothing. Nor does a group whose leader died before its last command was known to be committed, and was witnessed.
