# `status` passed what it never asked about

Found by the independent tests of 0.9.0 (`upgrade/status-passes-with-…`, four cases, and `archive/status-passes-while-cosigner-refuses`).

**How it showed.** All was well with a retired `signing.key`, witnesses on retired keys, a witness or inbox of 0.8.0, and a cosigner that refused every checkpoint.

**Cause.** It asked only the log's replicas, and only for the keys in their files.

**Fix.** Every node answers one call with its release, the file that it goes by, the key that it signs with and any lasting refusal. An endpoint asks its inbox. A release counts as a problem only if it lacks a call that is needed, so a rolling upgrade still passes.

**Test.** `running::status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file`, `drills::a_lost_folder_and_a_former_operator_cost_no_item_receipt_order_or_evidence` in `cli/tests/orders` for the cosigner, and the cases for 0.8.0.

**Cost.** After a change's last day, `status` fails for any node that has not been given the files.
