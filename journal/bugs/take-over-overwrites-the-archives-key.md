# A take-over overwrote the archive's only key

Found by the independent tests of 0.9.0 (`restore/take-over-loses-archived-receipts`).

**How it showed.** After a take-over, a restored shard lacked all that it had archived under the lost folder's key.

**Cause.** That key was left only as each replica's `signing.key`, which the hand-out replaces.

**Fix.** A replica keeps each key that it has run with in `signing-keys/`, and gives the retired ones to the operator in force. `sign-editors`, `status`, `backup`, `restore` and `salvage` fetch what the folder lacks. A key file that cannot be read is an error.

**Test.** `drills::a_lost_folder_and_a_former_operator_cost_no_item_receipt_order_or_evidence` in `cli/tests/orders`.

**Cost.** A replica's home has its earlier keys. They open only what it could already read.
