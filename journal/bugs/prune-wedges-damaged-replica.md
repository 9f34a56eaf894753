# A replica that could not apply a command was stuck for good, and could lead

Cases: `replicas/prune-wedges-damaged-replica`, with and without `--no-hold`; `replicas/unreadable-leader-stops-directory`. The independent test of 0.5.0's replicas found it.

**How it showed.** One bad byte and a prune left a follower retrying for ever. Once elected, it stopped its shard. A directory leader whose reads failed did the same.

**Cause.** The command needed a block of a file that the others had dropped. Nothing ended the retries, and fitness did not ask whether the machine applied.

**Fix.** A stuck replica is unfit. Once another has saved a later state, it stops Raft, copies that save, and starts Raft again on the same vote and log (`infra/replica/src/skipping.rs`).

**Test.** `a_replica_gets_past_a_command_that_needs_a_damaged_file_which_the_others_dropped`, in `infra/replica/tests/faults/failing.rs`.

**Cost.** It takes no entries during the copy.

**Passed over.** Starting empty, as at a start, would count as a lost disk, and so would need all but one of the others to be sound.
