# Honest evidence failed after a change of keys

Found by the independent tests of 0.9.0 (`known/export-of-pruned-day-never-verifies`), and known before.

**How it showed.** An export of a pruned day passed only with `--trust-retired`, which passes forgeries too.

**Cause.** No key in force vouched for it.

**Fix.** The witnesses note each checkpoint, permit and word that the log gives a reader, and a change of keys signs that list. See [the design](../one-history-of-keys.md).

**Test.** `drills::a_lost_folder_and_a_former_operator_cost_no_item_receipt_order_or_evidence` in `cli/tests/orders`.

**Cost.** One write to the witnesses for each audit and each word, of 50 bytes or so, which they keep. `vouched.list` takes 16 bytes for each.
