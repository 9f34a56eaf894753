# A revocation was lost to a change at the same time

Cases: `replicas/revoke-lost-to-concurrent-change`, `operator/stories-undoes-revoke`, `operator/revoke-misses-joining-reporter`,
`restore/resurvey-undoes-revoke`. The independent tests of 0.5.0's replicas, operator's tools and restores each found it.

**How it showed.** `revoke` exited 0, and `stories`, `resurvey` or the reporter's own `join` left her enrolled.

**Cause.** Each command read the roster and wrote keys back with no condition.

**Fix.** An `Order` names the ledger's turn as it was before the roster was read (`nodes/directory/src/ledger.rs`). The directory carries it out only
at that turn, and only if every key that it removes is still there. Otherwise `Session::order` reads again and works the change out anew. An
invitation rests on nothing, so it names no turn and holds up no revocation.

**Test.** `each_pair_of_orders_about_a_member_ends_as_if_one_came_first` and `an_order_that_comes_late_or_after_a_joining_does_nothing`, in
`cli/tests/orders/together.rs`.

**Cost.** One more confirmed read before and after each order. The call and the directory's saved state have new formats.

**Passed over.** A lock on the folder does nothing against a second copy of it, or a reporter who joins. A condition on the roster's position would
starve orders, since every snapshot moves that.
