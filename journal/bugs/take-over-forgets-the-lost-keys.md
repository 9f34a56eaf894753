# A take-over forgot the lost folder's keys

Found by the independent tests of 0.9.0 (`upgrade/take-over-strands-stored-items`, `upgrade/take-over-leaves-operator-locked-out`).

**How it showed.** If the lost folder had changed the keys and handed out no file, items, replies and snapshots of that time never opened. The folder that took over then counted as outdated for good.

**Cause.** A take-over asked nobody. Readers followed successions only from their last key, and its lists had the same length as the lost change's.

**Fix.** `Network::with_history` lists overruled successions as retired keys, for covers, audits and the take-over. A new file's lists are longer than any that the witnesses know of. A folder that the directory obeys is not outdated, which also frees those that 0.9.0 locked out.

**Test.** `drills::a_lost_folder_and_a_former_operator_cost_no_item_receipt_order_or_evidence` in `cli/tests/orders`, and the unit test of `succession.rs`.
