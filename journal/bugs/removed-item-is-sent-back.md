# An item that was fetched and then removed came back

Case: `items/removed-item-is-sent-back`. The independent tests of 0.9.0 found it.

**How it showed.** Its sender had died as it was stored. Her next `outbox` sent it again, and another editor fetched it.

**Cause.** Only items that were known to be stored were asked after.

**Fix.** An item that may have arrived first looks for an editor's word and a note of removal. `outbox --bureau` first asks the bureau that an item would leave, and moves none that is removed.

**Test.** `an_item_that_was_fetched_and_then_removed_goes_to_no_bureau_again`.

**Cost.** A few more round trips for an item that goes again, and one more session for a redirection. An inbox knows a removal only by the parcel's name, and only that bureau does. So an item still comes back if her home is from before its cover was made, or if it goes to another bureau while the first cannot be asked or has never said that it stored it.
