# Callers kept to a dead leader after a group's terms went back

Found by the independent test of 0.6.0's changes of members. Case: `members/callers-keep-dead-leader`.

**How it showed.** All of a shard's replicas went back to old disks, and all was well. When the replica that had led before died, nobody could send, although the shard had a leader.

**Cause.** A caller took a leader only with a higher term than any that it had ever heard, and members likewise.

**Fix.** It goes by the newest that the replicas which still answer name at present. It keeps watching the newest members that it has known, so one that lags cannot lead it away.

**Test.** `a_caller_finds_the_leader_of_a_group_whose_terms_went_back`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** A caller that reaches only a deposed leader tries that one, where it would have tried one out of reach.
