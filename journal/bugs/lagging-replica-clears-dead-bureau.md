# A replica that lagged vouched for a dead bureau, and an audit passed without saved receipts

Case: `u2/lagging-replica-clears-dead-bureau`. The independent test of the fixes to replicas and audits found it.

**How it showed.** One host was paused, and missed two receipts. The other two went back to old disks, and the bureau was down. The audit passed.

**Cause.** [Replicas passed on whom they had heard](dead-bureau-hides-loss.md), on the argument that a shard cannot go back while one of its replicas runs. It can, if that one was not among the majority that saved.

**Fix.** Each audit asks the voters, and counts an endpoint as heard only if half of them have it on their rolls (`nodes/log/src/roll.rs`). Half include one of every majority, and a running replica keeps what it acknowledged.
A replica that has restarted takes an endpoint over on the same terms. A change of members empties the rolls, or removing a dead replica would make the one that lagged half of the shard.

**Test.** `a_replica_that_lagged_clears_no_dead_bureau_for_others_that_went_back`, in `cli/tests/restore/lagging.rs`.

**Cost.** One more confirmed read, and a call to each replica, for each shard in an audit. While a bureau is down, audits of the latest days now also wait after two of three replicas have restarted together, or after a change of members.
A bureau must reach half of the replicas. A new shard starts up to a quarter of a second later.

**Passed over.** Emptying the roll at each survey: a lone restart often recovers by survey too, so a dead bureau would stop audits after any restart.

**Left.** A replica takes the roll over one round trip after it has caught up. If another is stopped in that time, the two count as having restarted together.
Any later moment for "caught up" has the same edge. The former test "no audit waits for a dead bureau though a replica stops as soon as another has caught up" was expected to fail.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. That test went with them.
