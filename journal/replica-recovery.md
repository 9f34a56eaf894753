# Recovering a replica whose disk may be old

**Problem.** openraft trusts a voter's disk. With a model of plain Raft, the checker needs 11 steps and one emptied disk to commit two
different entries at one index.

## Rules tried

All in `crates/replica/tests/recovery_model`, with stateright.

| Rule | Result |
|---|---|
| Ask nobody | Loses a committed entry. |
| Ask a majority (1 of 2 others, or 3 of 4) | Loses a committed entry, in 12 and 18 steps. With five: a follower acknowledges an entry, is emptied, and asks everyone but the leader. The leader commits with that copy, and the follower is elected without it. |
| Ask everyone, once | Safe, but can stay down: two restarted replicas take their floor from an uncommitted entry, then its only holder loses it. No log can reach the floor. |
| **Ask everyone, and again while there is no leader** | Safe, and from every state a fault-free schedule commits again. |

The searches of the chosen rule:

| Replicas | Terms | Restarts | Also | States |
|---|---|---|---|---|
| 3 | 2 | 2 | | 0.7 million |
| 3 | 3 | 2 | a second entry in a term | 36 million |
| 3 | 2 | 4 | a second entry in a term | 60 million |
| 3 | 2 | 2 | a message that outlives its sender, and real rollbacks | 66 million |
| 5 | 2 | 1 | two candidates | 4.1 million |
| 5 | 6 | 5 | all of those | a random walk of 20 million steps |

An exhaustive search of five replicas with two restarts did not end in seven minutes. The model has fixed members: changes of members, and the
survey's choice of whom to ask, are tested only on real processes.

The first liveness check gave a false alarm. It let only the longest log stand, and that replica had a floor which the others had not.

## Fitting it to openraft

The library is unchanged. Raft is not started until the survey is done, so a recovering replica cannot acknowledge a deposed leader. The spent
vote is a vote for a key that nobody has. That also stops openraft resuming its own leadership after a restart, which on a rolled-back disk would
write different entries under the same ids. The floor is checked before a vote request reaches the library, and elections are switched off until
the replica's own log reaches it. A leader that remembers a follower's old match index is harmless, since it reported that entry itself.

A joining node cannot tell that it is not an emptied voter, so it too must hear from every voter. That is why a replacement removes the dead peer first.
