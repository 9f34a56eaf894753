# Salvaged receipts stayed behind the segment that was lost

Case: `restore/salvaged-receipts-cannot-be-read`.

**Found by** the independent tests of 0.9.0.

**It showed** when both stores had lost a day, and an old disk had it. The salvage exited 0, and every read of that day still stopped.

**Cause.** The found segment was adopted as another, and the lost one stayed. One that was gone and not yet marked lost counted as had.

**Fix.** A salvage first asks the leader which objects no store lists whole, rebuilds each from its source, and has the leader write it to the stores (`archiving/refilling.rs`). An object's name is the hash of its bytes, so only the very same passes. A source with only its start gives exit 1.

Retiring the lost segment in favour of the adopted one was passed over: the rows of items, the editors' proofs and every older backup point at its leaves.

**Test.** `a_segment_that_the_stores_have_lost_is_put_back_from_a_disk_or_a_backup_that_has_all_of_it`.

**Cost.** A salvage lists each store once, and needs a leader of this release.
