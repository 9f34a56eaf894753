# An audit counted a waived item twice, and none as Proved after a prune

Cases: `users/audit-counts-waived-item-twice` and `known/audit-after-prune-counts-no-item-proved`. The independent tests of 0.9.0 found it.

**How it showed.** Two items were counted as three. After a prune of an earlier day, an item whose certificate held was not counted as Proved.

**Cause.** Every tag was taken for an item, and a fault of any day counted against every item.

**Fix.** A tag that a session has retired is not counted. A report dates the faults that may hide receipts, and each item is judged from its own first day, by the function that judges certificates.

**Test.** `an_item_is_one_through_all_its_waivers` and `a_prune_or_a_loss_puts_in_doubt_only_the_items_that_had_begun`.

**Cost.** `verify` of 0.9.0 cannot read a new bundle that has such a fault, since its report has one more field.
