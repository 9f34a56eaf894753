# New orders on old disks hid a lost revocation

**Found by** a reading of the roll call, and then shown on real processes.

**It showed** when the directory went back to old disks, and an old copy of the operator's folder invited a reporter before any anchor had spoken. Nobody noticed the loss, and a revoked editor's audit read the log.

**Cause.** An anchor's word was [a count of the roster's changes](restarted-anchors-miss-old-directory.md), and a directory on old disks counts on. Any change would do: an order, a joining, or a shard that fills.

**Fix.** The directory keeps a hash chain of its orders and joinings (`trail.rs`), and each anchor keeps its newest link (`tracker.rs`). An anchor gives a link up only to a directory that has been shown it, and shows it after each change of the roster,
with each answer to a roll call, and every 5 s. A directory that lost an order can never again make that link or any later one, so it learns of the loss whatever has happened since, also from an anchor that kept running and saw no gap.
A restore begins a new chain. The count stays, for notes from 0.5.0 and for changes that are no orders.

**Tests.** `new_orders_on_old_disks_hide_no_lost_revocation`, `no_later_change_hides_a_lost_one_and_only_a_restore_makes_up_for_it`.

**Cost.** About 10 bytes of the directory's state for each order and joining. For each anchor, a small call every 5 s, and a small file synced after each order.

| Option | Why not |
|---|---|
| Publish a snapshot after each order | A head does not commit to the roster, so old disks would sign the same one. |
| Note the position at each roll call | Changes can be committed before the call is. |
| Have followers hash the events | Landmarks are not told of people. |
