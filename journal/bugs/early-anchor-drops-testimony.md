# An anchor that started before old disks were noticed stayed suspended after the restore

**Found by** the independent test of [the fix for old disks' testimony](old-disks-testimony-suspends-all.md). Case: `tools/early-anchor-drops-testimony`.

**It showed** when the anchor had missed the lost order. It waited for a `resurvey`.

**Cause.** It told its note to a directory that did not know yet, heard that all was well, and dropped it. Its next testimony was of a view that listed its earlier run, so it had no times and cleared nobody.

**Fix.** It keeps the note until this run is listed, and tells it after each newer testimony. The two are not merged, so it says nothing that it has not seen. The directory already lets a newer snapshot that lacks an anchor overrule
an older one that has it, and the newer is told first, so the note cannot undo a suspension that the anchor knows of.

**Test.** `an_anchor_that_starts_before_old_disks_are_noticed_returns_with_the_restore`.

**Cost.** None.
