# A lost item was called removed on purpose

**Found by** a tester of [two keys at all times](../two-keys-at-all-times.md), before 0.10.0 was released.

**It showed** in two ways. Those who held the last copies were told wrongly.

1. An item is removed before any fetch, comes again, is fetched, and is then lost. Its sender kept her copy, but never sent it again. Release 0.9.0 does the same.
2. An item without a release loses its parcel. It was fetched by 0.9.0, or has one key. A fetch and a hand-over exited 0.

**Cause.** The inbox asked after the file's first name, whose note of removal stays for ever. And the desk, with no parcel to name, took an editor's surviving word for a removal.

**Fix.** A file is removed only if every name that the stores have recorded for it has a note. The desk asks the same of all of an item's parcels, by an id that it derives from the item's.
That needs no new message, and an inbox of 0.9.0 answers that it has no such file. A refill now gives a store the record with the note, so the answer outlasts a change of disks.

Stores that all go back to just after the removal have no record of the second name. They have lost the editor's word too, so the sender believes a removal only from a bureau that has that word, or has removed it.

**Tests.** `an_item_that_was_removed_and_sent_again_is_sent_once_more_when_it_is_lost` and `a_lost_item_without_a_release_is_missing`.

**Cost.** A removed item without a release is called missing while its inbox runs 0.9.0, or if no store still has its record. An item is sent again if it was removed before its own bureau had taken the editor's word.
