# Nothing told of a cosigner that 0.7.0 had stranded

**Found by** the independent test of upgrades.

**How it showed.** After [a prune under 0.7.0](prune-ends-cosigning.md), the cosigner signed nothing under the new program either. `status` and `audit` exited 0.

**Cause.** A proof from the tree that it holds needs hashes that the prune deleted. No program can make that proof. Only a replica's log said so, and it named no way out.

**Fix.** `status` fails with `cosigner_stranded`. The runbook has the operator restore the shard from one of its replicas, which gives it a new origin. The log cannot take a new origin by itself, since the cosigner's operator must be given it.

**Test.** `status_names_a_cosigner_that_no_proof_can_lead_on`.

**Cost.** One more call to each shard in `status`. Audits of the restore's day fail. Cosignatures of the new origin say nothing of the old one.

**Still open.** Without that restore it never signs again: `known_issue_a_cosigner_is_led_on_from_records_that_release_0_7_pruned`.
