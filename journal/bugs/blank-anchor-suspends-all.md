# An anchor with an empty disk left all suspended after the restore from old disks

**Found by** the independent test of [the fix for old disks' testimony](old-disks-testimony-suspends-all.md). Case: `tools/blank-anchor-suspends-all`.

**It showed** as nobody being able to send until the anchors were surveyed again.

**Cause.** An anchor with no testimony wrote a note of the view of known old disks, which lists no anchor. After a restart it told the restored directory so.

**Fix.** No note is written of such a view (`vouched_view`). That can leave an older note in place, which is safe: the view says nothing of any anchor, so the disk holds what it would if the anchor had been switched off just before.

**Test.** `an_anchor_with_an_empty_disk_keeps_no_other_from_returning_with_the_restore`.

**Cost.** None.
