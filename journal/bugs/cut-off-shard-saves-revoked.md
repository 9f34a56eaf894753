# A shard that was cut off from the directory saved a revoked reporter's receipts

Found by comparing the manual's promises: one says that no more of her receipts are taken, and another that the log may hear of a revocation late.

**How it showed.** With every replica cut off from the directory, a run of hers was saved after `revoke` had returned.

**Cause.** Only the shard checked her enrolment, by the last roster that it had.

**Fix.** Every run comes through an endpoint, which checks it against its own roster before each try. The refused run stays in her outbox, as when the shard refuses it.

**Test.** `a_cut_off_shard_takes_no_receipt_of_a_revoked_reporter`, in `cli/tests/log/cut_off.rs`.

**Cost.** One look-up for each run.

**Passed over.** If the endpoint is cut off too, neither can tell her revocation from an outage of the directory. Refusing then would stop everyone's receipts for round trips that did happen. That endpoint passes on no request after 30 s.
