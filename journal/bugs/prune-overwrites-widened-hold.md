# A running prune put back older holds

Cases: `restore/prune-overwrites-widened-hold`, `operator/prune-undoes-release`. The independent tests of 0.5.0's restores and operator's tools found
it.

**How it showed.** A hold was widened or released while `prune` ran. The prune sent the old one again, and deleted newly held receipts.

**Cause.** It sent every shard the holds as it had read them, and a shard took whichever came last.

**Fix.** Each hold has a version, and so has its release. A shard takes only a newer one, and shard 0 decides between two of the same. Each deletion
names its segment and the hash of the holds under which it was chosen, and is refused if either has changed.

**Test.** `each_pair_of_orders_about_a_hold_ends_as_if_one_came_first`, in `cli/tests/orders/together.rs`, and
`a_late_order_neither_takes_a_hold_back_nor_prunes_what_is_held_since`, in `nodes/log/src/machine/tests.rs`.

**Cost.** A released hold's name is kept for ever. The call and the shard's saved state have new formats. The first case needed a slower prune, since
this one had rightly finished before the hold was placed.
