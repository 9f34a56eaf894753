# Recovering a replica whose disk may be old

**Problem.** openraft trusts a voter's disk. With a model of plain Raft, the checker needs 11 steps and one emptied disk to commit two
different entries at one index.

## Rules tried

All in `infra/replica/tests/recovery_model`, with stateright.

| Rule | Result |
|---|---|
| Ask nobody | Loses a committed entry. |
| Ask a majority (1 of 2 others, or 3 of 4) | Loses a committed entry, in 12 and 18 steps. With five: a follower acknowledges an entry, is emptied, and asks everyone but the leader. The leader commits with that copy, and the follower is elected without it. |
| Ask everyone, once | Safe, but can stay down: two restarted replicas take their floor from an uncommitted entry, then its only holder loses it. No log can reach the floor. |
| Ask everyone, and again while there is no leader | Safe for three replicas, and from every state a fault-free schedule commits again. With five and two lost disks it loses a committed entry. |
| **The same, with all answers following one moment** | Safe and live in every search below. |

## The loss that a random walk missed

The fourth rule passed a random walk of 20 million steps, and an exhaustive search of five replicas with two restarts did not end. No rule names
a replica, so the search now keeps one state of those that differ only in numbering. That cut five replicas with one restart from 4.1 million
states to 0.39 million, and the search with two found this in six minutes:

1. B votes for A in term 2, and loses its disk. It asks C, D and E, which are still in term 1, where C leads.
2. A wins with B's forgotten vote and E's, commits with D and E, and loses its disk too.
3. B asks A, and ends its survey in term 1. It accepts C's entry, which C then commits over A's.

The real survey kept asking, so it needed D and E to be cut off from B as well. But it kept only each peer's latest answer, and accepted any mix of ages.

| Cure | Why not, or why |
|---|---|
| Refuse answers from recovering replicas | A group that lost power could never start. |
| Ask everyone twice | Not searched. On paper a third loss defeats it: A recovers from E after its second answer, and E is emptied before its own. |
| A random number for each start, in the answer | Right, but it changes a message that old and new replicas must share during an upgrade. |
| **Tell a restart by the QUIC connection** | The same knowledge with no new message. A needless redial only costs another round. |

A start now takes one more round of questions, a tenth of a second, and needs all the others up at once, where each at some time was enough.

## The searches of the chosen rule

States are counted up to numbering. The longest takes 32 CPU-minutes.

| Replicas | Terms | Restarts | Also | States |
|---|---|---|---|---|
| 3 | 2 | 2 | | 0.1 million |
| 3 | 3 | 2 | a second entry in a term | 4.9 million |
| 3 | 2 | 4 | a second entry in a term | 6.0 million |
| 3 | 2 | 2 | a message that outlives its sender, and real rollbacks | 9.4 million |
| 5 | 2 | 1 | any two candidates | 0.39 million |
| 5 | 2 | 2 | any two candidates | 75 million |
| 5 | 6 | 5 | all of those | a random walk of 20 million steps |

Five replicas with three restarts, or with late messages, have only the random walk, which has been shown to miss things. The model has fixed members:
changes of members, and the survey's choice of whom to ask, are tested only on real processes.

The first liveness check gave a false alarm. It let only the longest log stand, and that replica had a floor which the others had not.

## Fitting it to openraft

The library is unchanged. Raft is not started until the survey is done, so a recovering replica cannot acknowledge a deposed leader. The spent
vote is a vote for a key that nobody has. That also stops openraft resuming its own leadership after a restart, which on a rolled-back disk would
write different entries under the same ids. The floor is checked before a vote request reaches the library, and elections are switched off until
the replica's own log reaches it. A leader that remembers a follower's old match index is harmless, since it reported that entry itself.

A joining node cannot tell that it is not an emptied voter, so it follows the same rule.

## Not waiting for a dead peer

**Problem.** With one of five dead, each restarted replica waited for it, so two restarts in turn stopped a group with four running. In the lab, saving paused for 11 s, until the dead one was started.

| Rule | Result |
|---|---|
| Remove the replica, and add it under a new id | Not built. A replica's id is its key, so every stored membership would change. Its safety comes from the entry that a majority commits without the replica, and any entry will do. |
| Take the leader's word | Loses a committed entry, even with three replicas. |
| Have the leader confirm a read with a majority of the others | Loses a committed entry. The peer that seems dead is a candidate with the forgotten vote, and the others' logs are no better than its own, so it still wins. |
| **Have the leader commit a new entry without the replica** | Safe in every search below. In the same run of the lab the longest pause was 0.42 s. |

The real processes' tests fail under both weakened rules too. A survey runs beside the new rule, and is still what brings back a group with no leader.

| Replicas | Restarts | Also | States |
|---|---|---|---|
| 3 | 2 | | 1.1 million |
| 3 | 2 | three terms, and a second entry in a term | 36 million |
| 3 | 2 | a message that outlives its sender, and real rollbacks | 163 million |
| 5 | 1 | | 2.0 million |
| 5 | 1 | three entries, and a survey is one step | 1.4 million |
| 5 | 2 | two entries, and a survey is one step | 14 million |
| 5 | 3 | a survey is one step | 65 million |
| 5 | 5 | six terms, late messages and rollbacks | a random walk of 20 million steps |

Two searches were stopped unfinished, having found nothing: five replicas with two restarts and surveys of many steps, and three with four restarts. Both ended for the survey alone.

Two replicas that restart together while a third is dead still wait for it. They may both have lost their disks, and it may hold the only copy of an entry.

## Whom a replica asks

A replica asks the register's voters, and those of any later change that an answer names. It ignores what its disk and `network.toml` name, so the founders of a group that has grown never take themselves for all of it.
