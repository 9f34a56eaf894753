# A forgotten shard was named by one stale note, or lost its number to a new one

**Found by** the independent test of [the notes of started shards](forgotten-shard-earlier-days-pass.md). Cases: `stale-note-outvotes-the-rest`, `add-while-logs-down`.

**How it showed.** `status` gave a forgotten shard's old addresses, and `add` took only those, which left it with no quorum. And a shard that was added while the log was down took the forgotten one's number, so that an audit of an earlier day passed without saved receipts.

**Cause.** The operator's commands took the last replica's answer, and took silence for word that no shard was forgotten.

**Fix.** They take the commonest answer. Once the directory has been restored, `add` of a shard needs answers from most replicas of another.

**Tests.** `one_stale_answer_outvotes_no_others_wherever_it_comes` and `no_new_shard_takes_a_forgotten_ones_number_while_the_log_is_down`.

**Cost.** After any restore of the directory, a log with no shard running must be started or restored before it grows.

**Left.** If the stale replica is one of only two that answer, it can still win.
