# Witnesses in place of guesses about old disks

**The problem.** A replica cannot tell that its disk is old. Tickets, seats, testimony and rules for outgrown disks each tried to tell from evidence that a sound run also gives,
and each mended case bred another: [one founder](bugs/grown-group-splits.md), [two](bugs/two-founders-lead-alone.md), [a replica that only lagged](bugs/lagging-replica-taken-for-outgrown.md).
Five tests of the `replica` crate were still expected failures.

**The choice.** A few processes outside the groups keep a register for each, and a leader swaps its state in. [The manual](../docs/internals/replication.md#witnesses) has the rules and the argument.
The four modules that guessed are gone. Four of the expected failures are plain tests. The fifth, a restore that takes effect while a minority is down, holds for one of five.
For one of three it stays false on purpose: the missing disk may alone hold what the restored group has committed.

## What the models found

The plan was to search every schedule. With three replicas, three entries and two faults that is 2.3 million states, and changes of voters did not end in 15 s.
So small bounds are searched whole, and wide ones by seeded walks that pick the kind of step first. The walks found what the small bounds could not.

| Found | Mend |
|---|---|
| The rule as first written had a new witness copy, and then be written to the old set. A round between the two reaches three of the old four. With one of those replaced and one on an old disk, a fork is confirmed. | Every member of the new set copies again, from a sealed quorum. |
| A replica that is about to get its vote is asked in a survey. After a power cut it may alone keep an entry, and that floor wedged the group, since it cannot stand. One walk in tens of thousands met this. | Its log sets no floor. |
| A replica without a vote can keep an entry that the voters have lost, whose term is then used again. Raft mistakes it for the new one. | None is needed for safety, since no such state has a round. The replica is set aside. |

Two guesses were wrong:

- Refusing a barred replica's messages was expected to be needed against loss. No walk found a loss without it: Raft still counts five voters, so any majority has two of the four.
  It stays, since a barred leader could otherwise keep the lead and never have a round. Barring one of three does lose commands.
- A change of voters was expected to need an entry of its own kind as its intent. The entry that names the new node, and a blank one that the next voters hold, are enough.
  The leader keeps the next set in memory for its term, and a later leader registers whatever its own log holds.

## What real processes found

The test of a disk from an abandoned fork failed twice. First the replica copied the leader's save onto its own forked files, and called itself caught up. Then openraft panicked on an entry
that conflicted with one already applied. A replica now compares both before it takes them, and sets its disk aside.

A power cut of a whole network, with one site of five dead, saved nothing for 90 s. The directory went on after its minute, but a log replica learnt its shard from the directory,
and only then began a minute of its own. It now takes its shard from the register if the directory is silent.

openraft's storage suite failed twice too. The log store misplaced a first entry that was not at index 0, and dropped everything when told to cut the log past its end. Raft does neither in a running group.

## Options that lost

| Option | Why not |
|---|---|
| Register each term before it takes commands, so that no term is used twice | Claims would wait for the witnesses after every election. |
| Compare and swap on the exact last value | A slow witness is always a value behind, and needs two round trips. Values now carry their writer's series, and a witness takes any later one of it. |
| Keep only the highest value when copying registers | A witness cannot tell a fork from a descendant, so it could drop the witnessed one. |
| Let only named voters write | A new group has none, and a witness that missed a change of all voters would refuse the group for good. |
| Take the pass from the last key in `network.toml` | That is the spare key, so no network made by `alibi init` started. |

## Cost

A group of three and four witnesses on four busy cores and one disk, unoptimised beyond the test profile. Every link, the caller's too, has the round trip shown. Medians, in ms:

| Round trip | One caller: committed | witnessed | 32 callers: committed | witnessed |
|---|---|---|---|---|
| Loopback | 2.2 | 6.4 | 3.0 | 11.0 |
| 10 ms | 28.1 | 44.8 | 34.7 | 56.1 |
| 20 ms | 48.1 | 75.1 | 62.1 | 89.5 |

So a round adds one round trip to the third nearest witness, and 4 to 11 ms.

## Election timeouts

They were 300 to 550 ms, which is less than two round trips at the 200 ms that the manual allows. The guess was that such a group on slow disks could not elect. It could.
The margin was thin, though. Seconds from a leader's death to the next write, in ten tries on five replicas:

| Round trip | 300 to 550 ms | 450 to 700 ms |
|---|---|---|
| Loopback | Not measured | 1.2 to 1.4 |
| 200 ms | 2.0 to 2.2 | 2.2 to 2.4 |
| 200 ms, and syncs of 120 ms | 2.5 to 2.7 | 2.8 to 3.1 |
| 300 ms | It elected five times unprompted | 2.9 to 3.0, in ten terms |

At 400 ms the old timeouts never settled, and the run with the new ones did not end within its 150 s.

## The real code

The real replica did not run on virtual time until [the search](search-of-real-nodes.md). A seeded test of real processes came first:
any number of replicas go back to any earlier image, with one witness on an old disk and another that missed the last writes.

## Smaller rules, and their reasons

- After its first round, a leader replaces any value that is no further on than that round's. Such a value is an ancestor, or belongs to a fork, whose loss the group records first. So a round takes one round trip and at most one sync.
- A register never names an uncommitted entry, since the loss of that entry would keep the group down for good.
- If the witnesses were founded anew, a group that has kept running writes its register again, since a running process forgets nothing. One that starts from its disks does not, since those may be old.
- A new epoch is above the witnesses', the copy's, the last in the operator's folder, and one that the date gives. So it also follows a restore that the witnesses have forgotten. A random tag keeps two unrelated restores apart.
- A leader that finds a value which it lacks first confirms that it still leads, since the value may be its successor's.
