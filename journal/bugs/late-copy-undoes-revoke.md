# A late copy of an order undid a later one

Cases: `replicas/late-copy-undoes-revoke`. The independent test of 0.5.0's replicas under faults found it.

**How it showed.** A follower stalled with a `stories` call in its socket, and passed it on after `revoke` had returned. The editor was enrolled
again.

**Cause.** Calls are repeated by other ways, and an order had no id.

**Fix.** The directory keeps the id of every order that it has carried out, and answers a copy without applying it. One that was never carried out is
stopped by its turn, which any later order or a restore moves on. A hold has a version, and a deletion names the holds under which it was chosen.
A change of a group's replicas names the members that it expects.

**Test.** `an_order_that_comes_late_or_after_a_joining_does_nothing`, in `cli/tests/orders/together.rs`, and
`a_late_order_neither_takes_a_hold_back_nor_prunes_what_is_held_since`, in `nodes/log/src/machine/tests.rs`. For a change of replicas,
`a_late_copy_of_an_addition_or_a_removal_undoes_no_later_change`, in `infra/replica/tests/faults/late.rs`.

**Cost.** The directory and the operator's folder keep about 10 bytes an order for ever, and the directory 40 more for each key that was revoked,
changed or banned.
