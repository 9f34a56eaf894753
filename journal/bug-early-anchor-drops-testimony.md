# An anchor that starts before old disks are noticed stays suspended after the restore

Open. The independent test of [the fix for old disks' testimony](bug-old-disks-testimony-suspends-all.md) found it. Case: `tools/early-anchor-drops-testimony`. The anchor had missed the lost order. It waits for a `resurvey`.

**Cause,** by reading. It tells its note to a directory that does not know yet, hears that all is well, and drops it. Its next testimony is of a view that lists its earlier run, so it has no times and clears nobody.

**No fix was tried.** Keeping the note would put an older word in place of a newer one, which may know of a suspension. Merging the two was not shown to be safe, and an anchor cleared wrongly means a false proof.

**Test.** `known_issue_an_anchor_that_starts_before_old_disks_are_noticed_returns_with_the_restore`.
