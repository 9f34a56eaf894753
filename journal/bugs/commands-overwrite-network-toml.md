# Commands wrote back the network.toml that they had read

Cases: `restore/commands-overwrite-network-toml`, `restore/commands-overwrite-network-toml+two-adds`. The independent test of 0.5.0's restores found
it.

**How it showed.** `remove-replica` undid a `change-keys`, and of two `add-replica` one voter went unlisted.

**Cause.** `network.toml` was read when a command started, and written back under no lock.

**Fix.** Only `Locked` (`apps/operator/src/lock.rs`) can write it, and taking the lock reads it afresh. No command holds the lock while it waits for a
replica. The same reading showed that a waiting `add-replica` put back a replica which `remove-replica` had just taken out. Each now looks again after
its own step.

**Test.** `shards_and_replicas_that_are_added_together_each_get_a_place` and `a_replica_that_is_removed_while_a_command_waits_for_it_stays_out`, in
`cli/tests/orders/together.rs`.

**Cost.** A command that changes homes waits up to two minutes for another. Revoking a person does not. Two copies of the folder still each have their
own `network.toml` and signing keys, which no group holds.
