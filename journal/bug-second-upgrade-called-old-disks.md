# A second upgrade is taken for old disks

**Found by** the independent test of [the fix that caused it](bug-new-orders-hide-lost-one.md). Case: `second-upgrade-called-old-disks`. It is **open**, and has no test yet.

**It shows** with no fault: upgrade from 0.5.0, go back as the manual says, and upgrade again. The directory says that it is on old disks, and suspends every anchor. With the anchors' `data/footprint-1` deleted it does not.

**Cause.** The anchors keep their footprints of the first upgrade. `State::open` begins the trail of an older save at 0, although 0.5.0's restore has set `leapt_to`.

**Fix.** None was tried. The trail of such a save should probably begin at `leapt_to`.
