# After a power cut onto old disks, a restore brought no anchor back

Found by the independent test of the fixes for a directory on old disks. No release had it. Case: `tools/power-cut-loses-testimony`.

**How it showed.** Every node restarted, the directory on old disks. After the restore that `status` advised, each anchor needed a `resurvey`.

**Cause.** A starting anchor told the old directory what it had seen, and then wrote that directory's view over it.

**Fix.** While the directory admits to having gone back, an anchor keeps its testimony, in memory and on disk, until a restore or until it is listed anew.

**Test.** The end of `a_revocation_that_old_disks_lack_is_noticed_by_restarted_anchors_and_nobody_reads`, which failed first.

**Cost.** None.
