# The restore from old disks undid a revocation

Cases: `operator/restore-undoes-revocation`, `operator/restore-undoes-revocation+quiet`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** The directory ran on old disks for a while. The advised restore then passed over the roster in `orders`, or `status` had already
written the old roster over it.

**Cause.** Positions of two histories were compared, and old disks count on by themselves.

**Fix.** `orders` keeps the ids of all orders that she saw carried out. A directory that lacks one is refused and never recorded, and a restore of
such a copy takes her roster whatever its position. What another copy of her folder revoked, changed or banned on those disks stays so.

**Test.** `old_disks_that_have_counted_past_a_revocation_do_not_undo_it`, in `cli/tests/orders/restored.rs`.

**Cost.** `orders` has a new format. Orders of earlier releases have no ids, so until the first of this release only positions are compared. What
another copy of the folder *added* on the old disks is dropped by the restore.

**Passed over.** Keeping those additions too could put two groups under one shard's number.
