# An anchor with an empty disk leaves all suspended after the restore from old disks

Open. The independent test of [the fix for old disks' testimony](bug-old-disks-testimony-suspends-all.md) found it. Case: `tools/blank-anchor-suspends-all`. Nobody can send until the anchors are surveyed again.

**Cause.** An anchor with no testimony writes a note of the view of known old disks, which lists no anchor. After a restart it tells the restored directory so.

**No fix was tried.** Writing no note of such a view looks right, but it can leave an older note in place, which then counts towards the majority that clears anchors. That was not shown to be safe, and an anchor cleared wrongly means a false proof.

**Test.** `known_issue_an_anchor_with_an_empty_disk_keeps_no_other_from_returning_with_the_restore`.
