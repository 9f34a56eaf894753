# A sender was not told of the disowning of an item that left her outbox under 0.7.0

**Found by** the work on [the notes of fetched items](fetched-item-misses-disowning.md).

**It showed** as an empty `fallen`.

**Cause.** That release kept no note of an item.

**Fix.** It did keep a record of each upload, named by the item's tag. Notes are made from those once, for each upload to the inbox of a bureau to which she has posted.

**Test.** `a_sender_learns_of_the_disowning_of_an_item_that_left_her_outbox_under_release_0_7`.

**Cost.** Such a record may be a file's, or that of an item which she removed, so the notice no longer says that an editor has it. Its time is that of the last attempt. The item's own policy is lost, so the question avoids what her latest item at that bureau avoided, beside her usual policy.
