# A second upgrade is taken for old disks

**Found by** the independent test of [the fix that caused it](new-orders-hide-lost-one.md). Case: `second-upgrade-called-old-disks`.

**It showed** with no fault: upgrade from 0.5.0, go back as the manual says, and upgrade again. The directory said that it was on old disks, and suspended every anchor. With the anchors' `data/footprint-1` deleted it did not.

**Cause.** The anchors keep their footprints of the first upgrade. `State::open` began the trail of an older save at 0, although 0.5.0's restore had set `leapt_to`.

**Fix.** The trail of such a save begins at `leapt_to`, as it would if this release had applied that restore. Only a trail that begins later than a footprint's is excused,
and only a restore raises `leapt_to`, so 0.5.0's old disks are still noticed.

**Test.** `an_earlier_releases_restore_makes_up_for_the_orders_of_an_upgrade_and_its_old_disks_do_not`, in `nodes/directory/src/state.rs`.
