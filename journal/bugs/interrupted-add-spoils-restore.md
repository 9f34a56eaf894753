# An interrupted addition could not be repeated

Cases: `operator/interrupted-add-spoils-restore`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** After Ctrl-C, `admin add` said that the address was taken. A restore later made the left-over home a voter, and the shard stayed
down.

**Cause.** Homes were written in place before their nodes were enrolled, and a restore took a shard's members from the homes.

**Fix.** Homes are drafted under `pending/`, and move to `hosts/` once their keys are in the roster (`apps/operator/src/homes.rs`). A second try sends
the same keys, since the first order may still arrive. Any command that locks the folder finishes such moves. A restore goes by the roster in
`orders`. `init` and `add-editor` mark their folder as unfinished, and take it up again.

**Test.** `orders_about_nodes`, `orders_about_people_and_holds` and `init_and_change_keys`, in `cli/tests/orders/killed.rs`, kill each command at each
of its writes.

**Cost.** None.
