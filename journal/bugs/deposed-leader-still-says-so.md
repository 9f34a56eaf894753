# A deposed leader went on saying that it led

Cases: `members/deposed-leader-still-says-so`, and from the test of its fix `members/deposed-leader-called-cut-off`. The independent test of changes of members found it.

**How it showed.** A leader whose writes failed handed over. Two replicas then had `alibi_replica_leader` 1, and `status` blamed a cut link.

**Cause.** Raft reports its new role only once the new vote is on disk.

**Fix.** A replica leads, and names a leader, only if it has heard of no later term than the one that Raft reports. The status, the hand-over and the search for a changed group share that rule. It then hears no leader either, so `status` names its disk alone.

**Test.** `a_leader_that_cannot_write_down_its_successor_does_not_say_that_it_leads`, in `infra/replica/tests/faults/failing.rs`, and `a_replica_that_cannot_write_its_vote_is_not_called_cut_off`.

**Cost.** None.
