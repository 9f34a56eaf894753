# The record of orders had no checksum

Cases: none. A reading of the code, in the independent test of 0.5.0's restores, found it.

**How it showed.** With one bit of `orders` changed, 0.5.0 carried on. A restore would have enrolled what it then said.

**Cause.** The encoding notices little damage by itself.

**Fix.** The file ends with its SHA-256. A damaged one is refused, with how to get a sound one, and is never written over.

**Test.** `a_record_with_any_bit_changed_or_cut_short_is_refused`, in `apps/operator/src/orders.rs`, and
`a_damaged_record_is_named_and_stops_no_other_check`, in `cli/tests/orders/restored.rs`.

**Cost.** 0.5.0 cannot read the new format.
