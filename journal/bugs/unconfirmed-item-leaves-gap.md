# One unconfirmed item made `status` fail for a sound inbox

**Found by** reading the code. It was on the list of known issues.

**How it showed.** After a restore of the directory and the loss of a roll, `status` said `items_unknown`.

**Cause.** The stores' items had to make up the endpoint's sum exactly.

**Fix.** One or two may be left over. With more, a chance match could hide a loss in a large inbox.

**Test.** `sound_stores_close_a_gap_although_they_have_one_or_two_items_that_were_never_confirmed`.

**Cost.** Among a million items, a loss can pass once in 30 million such restores.

## Other instances' items

A shared inbox always has those, so there the alarm was the rule. The endpoint now tries again without the items whose marks the directory keeps for its bureau's other instances.
The sum still decides, so a wrong hint hides nothing. The second try doubles the chance above.

**Test.** `sound_stores_close_a_gap_although_they_have_three_items_of_another_instance`.

## Still open

Both err towards an alarm, which `inbox lost --accept` ends.

- **Three or more items that no instance names.** They were never confirmed, or their instance has lost its roll too, or has stored 16,384 since. A wider search cannot be the mend: among well over 64 unnamed items some subset has any sum of 8 bytes, so every loss would pass.
- **Over about 300 endpoints that stored something since the backup.** Each takes some 64 bytes of the witnesses' 64 KiB, so a thousand would leave no room for the rest of the head. Shorter keys would only move the limit, and change a released format.
  One total for those left out would let a single lost roll alarm them all. Neither was built.

**Tests.** The former test "sound stores close a gap although they have three items that no instance names", and the former test "sound rolls fill the gaps of any number of endpoints".

**Since then.** [One set at the witnesses](../the-witnesses-set.md) replaced these lists. See `a_lost_roll_raises_no_alarm_and_hides_no_loss_beside_items_that_no_instance_names`.
