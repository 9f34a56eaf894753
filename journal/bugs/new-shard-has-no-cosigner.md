# An added shard had no cosigner

Case: `audits/new-shard-has-no-cosigner`. The independent test of 0.7.0's audits found it.

**How it showed.** A shard that was added by the runbook never offered a checkpoint, so `verify --cosigner` failed its receipts.

**Cause.** Its homes got the default settings.

**Fix.** A new replica's home gets every cosigner that the log's other homes in the operator's folder name.

**Test.** The end of `a_certificate_gains_a_cosigned_checkpoint_once_a_cosigner_answers_and_verify_can_require_it`.

**Cost.** None.
