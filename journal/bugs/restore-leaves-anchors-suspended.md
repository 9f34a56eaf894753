# After old disks, the advised restore left running anchors suspended

Case: `tools/restore-leaves-anchors-suspended`.

**Found by** the independent test of the operator's tools, and by one failure of `a_directory_on_old_disks_takes_no_order_until_it_is_restored` on a busy machine.

**It showed** when the old disks had lost an order but no snapshot, and ran for a while. After the restore every anchor needed a `resurvey`.

**Cause.** An anchor keeps what it last saw while the directory admits to having gone back. Once its positions had passed the anchor's, it denied that, and the anchor could then tell only of a snapshot that listed none.

**Fix.** [Later snapshots hide no lost order](restarted-anchors-miss-old-directory.md), and a directory that knows that it has gone back says so to every anchor.

**Test.** `no_later_snapshots_hide_a_lost_change_of_the_roster`.

**Cost.** None.
