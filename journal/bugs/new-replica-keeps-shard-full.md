# A new replica kept an empty shard full

Cases: `restore/new-replica-keeps-shard-full`. The independent test of 0.5.0's restores found it.

**How it showed.** While a replaced replica led, pruning did not reopen the shard. Its `full_gb` was also the default.

**Cause.** It was enrolled as not full, and a leader looked only at its own mark.

**Fix.** A leader looks at all of its shard's marks. A new replica takes the shard's mark, and the `node.toml` of another's home in the operator's
folder.

**Test.** `a_full_shard_saves_while_no_other_can_and_one_that_never_started_is_taken_back` and
`a_shard_with_room_reopens_whichever_replica_is_marked_as_full`, in `cli/tests/orders/shards.rs`.

**Cost.** A `full_gb` that was changed only on the hosts is not known to the folder.
