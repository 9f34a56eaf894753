# Her proxy was Proved on an older snapshot than her last `send`

Case: `client/older-snapshot-beside-a-send`.

**Found by** the independent test of 0.5.0's client.

**It showed** with no fault, for up to 20 s after each new snapshot.

**Cause.** A command read the home's newest number only as it started.

**Fix.** A number is in its command's ledger before it is used. Before payload leaves, the driver lists the folder and reads what other ledgers have gained. If one names a newer snapshot, payload waits for a lease that is as new. One look serves all the clients of a driver until the next offer or packet comes.

A single shared number would need a lock, which a stopped command could hold for ever.

A plan may still come from an older snapshot, but it only proposes: its anchors and [its volunteers](banned-relay-stays-her-entry.md) are checked against the lease's.

**Tests.** `no_payload_leaves_under_an_older_snapshot_than_another_command_has_used`, `a_look_finds_all_that_others_have_committed_while_they_come_and_go`, and `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home`.

**Cost.** A look took 5.9 µs alone in the folder and 7.6 µs beside another command, on ext4 and a busy machine. A round trip takes two. Payload that follows another command's newer snapshot waits one more exchange with the bureau.
