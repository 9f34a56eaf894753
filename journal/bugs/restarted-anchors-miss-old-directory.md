# Anchors that restarted did not notice a directory on old disks

Case: `tools/restarted-anchors-miss-old-directory`.

**Found by** the independent test of the operator's tools.

**It showed** after a power cut in which only the directory's disks went back. No anchor was suspended, and a revoked reporter's message was Proved and saved.

**Cause.** An anchor wrote its testimony only when the anchors or its own times changed, so in a settled network it was as old as the last start.

**Fix.** It writes it within a second of any news. The directory also compares the number of changes of the roster, which is the position less the snapshot's number. Positions alone hid a lost revocation as soon as one volunteer had registered.

**Tests.** `a_revocation_that_old_disks_lack_is_noticed_by_restarted_anchors_and_nobody_reads`, `no_later_snapshots_hide_a_lost_change_of_the_roster`.

**Cost.** An anchor syncs one small file up to once a second.
