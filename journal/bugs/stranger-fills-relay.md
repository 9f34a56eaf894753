# One stranger can fill a relay's circuits

**Found by** reading, in the independent test of 0.5.0's nodes.

**It showed** in `one_stranger_cannot_fill_a_relays_circuits`: once one address had taken the whole table, a create from another was refused.

**Cause.** Circuits without payload were limited only by the table's 20,000, first come, first served.

**Fix.** In a full table, another circuit gives way. Any that has carried no cell for its first 5 s may. Otherwise its source must hold more than its share of 16, and more than the newcomer's.
Those that never carried a cell are counted apart and go first, since their address may be forged. Then the order is by the source's count times the circuit's silence.
It goes in silence, and only once the newcomer is admitted.

**Passed over.** A fixed limit for each address would turn away a busy entry, or many reporters behind one NAT, from a relay that has room. Always taking from the largest holder would let a stranger who comes
through 200 entries end the busy circuits of one honest neighbour.

**Tests.** That one, `core/onion/src/relay/shares/tests.rs` at the real size, and `core/onion/tests/sim/shares.rs`.

**Cost.** None while there is room. A full relay goes through its table up to four times a second, and may end the idle circuits of an honest source beyond its share, which are built again.

**Still open.** A middle sees only the relay before it, so a stranger who keeps 16 circuits alive through each of 1,250 others still fills it:
`known_issue_a_stranger_who_comes_through_1250_relays_cannot_fill_another`.

It was weighed again for 0.7.0, and left. Such a table looks just like one that 1,250 honest relays have filled, and a create's address can be forged. So letting the newcomer in would let forged creates end honest circuits,
which `a_source_keeps_its_share_however_long_it_is_silent` forbids. A second table for unconfirmed circuits would satisfy both, but would only raise the price to 20,000 addresses.

**Tried, and undone.** A source with no circuit could take one from a source that has exactly its share. That passes the known issue's test. But all of 1,000 creates from forged addresses then ended a live circuit, where 24 do now,
and `a_source_keeps_its_share_however_long_it_is_silent` failed. No rule for a full table can mend this, since the relay cannot tell the two tables apart. Only a cost or a credential for each circuit could, and that changes the wire.
