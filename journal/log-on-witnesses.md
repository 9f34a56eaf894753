# The log on witnesses

## The problem

A shard could not tell that all of its disks had gone back. Release 0.6.0 guessed, from marks that the directory and every endpoint kept, a roll of which
endpoints had been heard, and notes of which shards had started. Its README listed three losses, two wrong answers and six outages that came from those guesses.
In each, a process that could itself go back, be revoked or be down held the only evidence.

## What was decided

**Only what a gap cannot show waits for the witnesses.** A lost claim leaves a gap in its session's numbers, and a lost closing count leaves the session unclosed.
Both fail an audit already. A lost opening can take a whole session with it, so openings wait, and so do the operator's orders.
An endpoint batches openings apart from claims, since one call has one reply: in a shared batch, every claim would have waited too.

**A checkpoint is signed only after a round.** The first draft kept a signed checkpoint as the head. But a leader offers its head before a quorum has it.
If that round failed and the disks then went back, one witness would hold the log's signature on a tree that the same epoch went on to contradict.
So the head is the tree's size and root with no signature, and a reader gets a checkpoint only for a tree that a quorum holds. It also saves a signature in each round.

**The head lists the days.** A restore records the days from its copy's eve until it takes effect. That misses a receipt that a wrong date filed under another day.
The spans that marks had carried were kept for this: a root for each of the last 64 days with records, and coarser ones before, in under 2 kB for 1,000 days.
The rule is now one line: a restore loses each span that its copy does not have. The old rule also compared trees and dates, to guess when a loss had begun.
Two things that looked simpler were wrong on paper:

- Comparing sizes alone fails once a copy and the head are of different epochs, since other records then have the same leaves.
- Taking the spans of every head that the witnesses report fails sound days. A witness that was down has a day's root from its middle. Only the newest head is used.

**The head also has the root of the tree's whole tiles.** A witness that lags may hold a tree that ends within a tile that has since been pruned, of which nothing can be proved.

**Each replica remembers its last 4,096 trees.** It must say twice a second whether it descends from the register's head. Working out a root that ends within a tile
reads the open segment's contexts, which can be megabytes. This was chosen by reading, and the cost without it was not measured.

**A restore fences at the command, and not when the new homes start.** The other way leaves an unused restore lying about, able to roll a group back weeks later.
The cost is that a mistaken restore stops a sound group until it is restored again from one of its own disks. So the copy is checked block by block before the move.

**The log hands out the signed set of witnesses.** Otherwise every editor would need a new `network.toml` at the upgrade, and a reporter could never read her own receipts,
since an invitation names no witnesses.

**A new set is dated by the later of the operator's clock and the replicas' middle one.** Having the first shard record the day, by its majority's date, was written and dropped:
it needed a command, a stored field and a call, and it had to be restored with that shard.

**`init` makes one, four or six witnesses.** Any two quorums share two, so sets of two or three can spare none, and five can spare no more than four.

## What it costs

An opening and a closing count take the same path but for the round. Each row is 200 of each, in turn, with three replicas and four witnesses on loopback and one disk.
It was a development build on four cores of a machine whose load was over 100. `cargo test --test log measure -- --ignored --nocapture` repeats it.

| Run | Opening, median | Closing, median | Added | Opening, 90th percentile | Closing, 90th percentile |
|---|---|---|---|---|---|
| 1 | 11.0 ms | 3.6 ms | 7.4 ms | 18.7 ms | 6.8 ms |
| 2 | 11.3 ms | 3.7 ms | 7.6 ms | 248.5 ms | 86.7 ms |
| 3 | 8.8 ms | 3.5 ms | 5.3 ms | 13.8 ms | 7.1 ms |

Over real distances, add the round trip from the leader to the farthest witness of its nearest quorum. That was not measured.

With one witness in place of the endpoints' marks, a shard whose disks all go back now stops, where it used to carry on and fail the lost days' audits.

## What failed

- No network made by `alibi init` wrote its first register. A witness took a leader's pass only from the last signing key in `network.toml`, which is the spare.
  The rigs that list one key passed, so only the end-to-end tests showed it.
- After a restore, disks from before it are not "behind" but of an ended epoch. An audit of such a shard retried for two minutes, until that state was refused at once too.
- A test's stand-in for the directory counted its callers, and witnesses that were still answering the killed process were among them.
