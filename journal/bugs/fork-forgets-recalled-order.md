# A fork lost orders that had come through an earlier restore

Case: `vstore/fork-forgets-recalled-order`. The independent check of [the first mend](found-backup-undoes-later-orders.md) found it.

**How it showed.** A backup turned up with a disowning, a ban and a revocation that had been given up. Its restore dropped all three, and said nothing.

**Cause.** Only keys that the copy's ledger named were weighed, and a restore notes none there.

**Fix.** After a fork, the two rosters of such a copy are compared whole. A person whom only the folder has may have been added since or revoked, so the directory then closes, and the restore names her.

**Test.** `lost_orders_count_although_they_came_to_the_copy_through_a_restore`, in `nodes/directory/src/restoring/tests.rs`.

**Cost.** Such a restore may need `confirm-members`.
