# One unconfirmed item made `status` fail for a sound inbox

**Found by** reading the code. It was on the list of known issues.

**How it showed.** After a restore of the directory and the loss of a roll, `status` said `items_unknown`.

**Cause.** The stores' items had to make up the endpoint's sum exactly.

**Fix.** One or two may be left over. With more, a chance match could hide a loss in a large inbox, so stores that another instance has used can still fail.

**Test.** `sound_stores_close_a_gap_although_they_have_one_or_two_items_that_were_never_confirmed`.

**Cost.** Among a million items, a loss can pass once in 30 million such restores.
