# The upgrade test passed only in the boot that had stored 0.7.0's files

**Found by** the suite's first run on another machine.

**It showed** as a list of members that lacked `steady`.

**Cause.** The test was wrong. 0.7.0 named no machine, so its `steady` rightly ends at a reboot, and on the first machine there had been none.

**Fix.** The test plays a reboot everywhere. It compares the stored listings exactly before the anchors start, and then demands that neither is steady.

**Test.** `all_that_a_release_stored_opens_whole`. `tools/upgrade mix` covers the upgrade within one boot.

**Cost.** None.
