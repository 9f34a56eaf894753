# Items on no roll were lost with no word

**Found by** the independent test of the operator's tools.

**It showed** as "Nothing is lost" after messages that 0.6.0 had stored rotted or were deleted.

**Cause.** Only the note of their adoption was on the roll, and an inbox reported only the names that were called.

**Fix.** An inbox also reports each item that a store has a record of, and for which none accounts. `inbox lost --accept` first writes a line into those records, so no other instance reports them afterwards. A copy that comes back gets a new record.

**Tests.** `the_loss_of_an_item_that_is_on_no_roll_is_reported_until_it_is_accepted`.

**Cost.** Each instance of the bureau reports such a loss. One that was accepted under 0.7.0 must be accepted again if its record is left. An acceptance needs a store that can write that record. Each roll call reads the record of each item that was given up.

**Options.** Putting every adopted item on the roll would push the newest marks out of the directory, and miss the items of a lost roll. That was not built.
