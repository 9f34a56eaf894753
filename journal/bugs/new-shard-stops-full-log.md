# Adding a shard to a full log stopped all sending

Cases: `replicas/new-shard-stops-full-log`, `replicas/new-shard-stops-full-log+outage`. The independent test of 0.5.0's core under faults found it.

**How it showed.** From `admin add` until the new shard ran, and whenever the one open shard was down, no session could open.

**Cause.** A full shard never stood in once any other was enrolled.

**Fix.** A shard takes no sessions before it has started (`unreachable-shard-stays-for-good.md`). When the open shards that an endpoint uses are
all down, it tries two full ones.

**Test.** `a_full_shard_saves_while_no_other_can_and_one_that_never_started_is_taken_back`, in `cli/tests/orders/shards.rs`.

**Cost.** A full shard grows while the open ones are down.
