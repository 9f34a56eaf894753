# A restore after `found-witnesses` got a lower epoch

**Found by** the independent test of the core under faults.

**How it showed.** A shard was restored twice. After a loss of the witnesses, it was restored from the same backup. `status` then said `group_gone_back` for good, and every prune was refused.

**Cause.** New witnesses know no epoch, so the restore counted on from the copy's. The endpoints' bookmarks had a higher one. A replica that still ran in that epoch would not have been stopped either. Witnesses that go back past a restore forget its epoch in the same way.

**Fix.** A new epoch is also above the date, in steps of 4 s, and above the folder's `last-epoch`. Either is enough. The folder alone would not be, since it may be a copy.

**Test.** `a_restore_follows_those_that_the_witnesses_the_copy_and_the_folder_have_all_forgotten`.

**Cost.** An epoch's number, which is in a restored shard's origin, no longer counts the restores.
