# An upgrade with one store down cut off editors and backups

Case: `vstore/upgrade-with-store-down`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as "the inbox cannot read a majority of its stores", with two of three sound. A new inbox did the same.

**Cause.** A store was marked only while every store answered.

**Fix.** Stores that counted under 0.7.0 are marked at the upgrade. So is a majority that has nothing at all. Nothing tells that from a majority that was wiped while the rest is down, and there the roll reports the loss.

**Tests.** `an_inbox_that_is_new_or_upgraded_with_one_store_down_can_be_backed_up`.

**Cost.** After that greater loss, [a backup passed](backup-passes-with-wiped-stores.md) without what only the silent store had.

## Without the inbox's own folder

The independent test of the operator's tools found the same outage if that folder was the dead store. Under 0.7.0 only it had a `format`, so the others looked as if they had been wiped and were filling.

Each record now ends with a comment. A store that has one without it was written by an earlier release, and has not been wiped since. Two or more such are marked, unless another store already is.
Counting any majority that has items would have let wiped stores pass again.

**Test.** `an_inbox_that_is_upgraded_without_its_own_folder_counts_the_stores_that_the_release_filled`.

**Cost.** Each look at an unmarked store reads up to 16 records.
