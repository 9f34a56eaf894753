# Now and then, the restore after old disks left every anchor suspended

One failure of `a_directory_on_old_disks_takes_no_order_until_it_is_restored` on a busy machine showed it. The causes come from reading its log and the code.

**Cause.** A directory that knows it is on old disks lists no anchor. An anchor that told the restored directory of such a snapshot thereby suspended them all. It [kept an earlier testimony](restore-leaves-anchors-suspended.md) for that reason, but had none in two cases.
It may have missed the lost order, and seen no gap. Or it was still telling the old directory when that stopped, so the restored one answered, and it dropped the testimony before it saw the restore.

**Fix.** Such a directory says so to anchors with every read. The first such change counts as a gap, and no testimony is made of a view that came so.

**Test.** `an_anchor_that_missed_what_old_disks_lack_returns_with_the_restore`, in `cli/tests/restore/doubting.rs`, for the first case. None forces the second.

**Cost.** None.
