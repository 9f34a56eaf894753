# A seeded search of the real nodes

**The problem.** Only a model of the witnesses was searched. The real replica has threads, files and QUIC, so it ran only as real processes, where a failure cannot be repeated and a kill loses no unsynced write.

**The choice.** The search's program stands in for the C library, and runs one thread at a time. [The manual](../docs/internals/lab.md#the-search-for-losses) says what a run does.

| Option | Why not |
|---|---|
| tokio's paused clock, with a socket in memory | By reading: the log's writer and the directory's registry have threads of their own, about ten modules use `std`'s clock, and blocking tasks end in any order. The product would need a seam for each, and no run would repeat. |
| A trait for the disk | It would cover the replica's writes, but not the witness's file or a restore. |

The product changed in three places: two calls went from `rustix` to the C library, and one pool of threads got a name.

## What went wrong in the search itself

| Seen | Cause |
|---|---|
| Audits hung after a restart | The log's reading threads are in a static, and died with the first replica that had used them. |
| 3 of the first 40 runs never recovered | The simulated operator believed a leader that had no majority, and did not restore. |
| 1 of 122 did not | She kept choosing empty disks to restore from. |
| Seed 2025 did not | She had begun to replace a dead host of three without `--force`, and never added it. |
| One seed of three has another schedule in most runs | Not found. Three of its traces agree in every line, to the millisecond. The guess was addresses, but fixing them (e3e42c44) did not help. Nor does one arena for `malloc`, masking RDRAND, or a disk with other free space. |

## Rules broken by hand

Each was switched on alone, in a build that was not committed. Runs had six rounds, from seed 0 on.

| Broken rule | Found in run | As |
|---|---|---|
| The write-ahead log is not synced | 3 | A group stays down after a round that may lose nothing. |
| A witness does not sync its folder | 3 | The directory is older than the operator's last command. |
| A shard does not tell audits of its restore | 3 | The log goes back on a checkpoint. |
| A survey ignores the register's entry | 7 | A group waits for ever for a removed replica. |
| A replica trusts its disk at a start | Not in 9; with rewinds, 1 | An assertion of openraft fails. |
| An opening does not wait for the witnesses | Not in 10; with rewinds, 3 | A saved opening is lost in silence. |
| A majority of five witnesses is a quorum | Not in 9; with rewinds, 5 | The same |
| A confirmed read has no round of its own | Not in 19; with rewinds, 9 | A read shows an older snapshot. |

The guess was that independent faults would soon meet in the right order. They did not: a group must work without some witnesses, go back to just before that, and then reach only those.
A *rewind* is that sequence as one fault.

## Size

A run goes about five times as fast as real time on one core, in the test profile on a busy machine. The profile is flat, and is mostly the nodes' own heartbeats and readings of the witnesses.

| Search | Runs that held | Virtual hours |
|---|---|---|
| Before tenures and the closed directory; three to six rounds | 258 | 8.0 |
| With those; six rounds. Of these runs, 64 had rewinds. | 125 | 5.7 |

Five more runs failed. Three were traced to the simulated operator, as above, and two had the same symptoms as the first of those. No run showed a bug of the product.
That is a small search, on four cores. A bug that needs a rarer order than the broken rules did could remain.

## Its first bug: replicas that refilled each other for ever

Seed 720005 rewound a whole shard three times, and left two of four witnesses with heads of a fork that no disk had. No round could succeed, so nothing false was confirmed.
But the shard never said that it needed a restore. In five minutes its replicas set their disks aside over 60 times, each time keeping a whole copy.

A replica judged its disk by the first three answers, and those seldom came from both witnesses. So each learnt of the fork at another time, emptied itself, and was refilled from the same fork.
A replica now asks every witness as soon as one answer is against its disk. The rule is the same, and so is the evidence that it needs.

The same seed then runs alike up to that first wider reading. Each replica sets its disk aside once, and the operator's restore brings the shard back.
Remembering each witness's last answer would have needed no further call, but an old answer could then help to condemn a sound disk.

## An order beside a restore

Seed 810057, on e25c7ff3, left the directory closed for five minutes. Orders were being given while the operator restored it. The restore said that it gave up an order, and each later command
said that the directory was older than her folder, and must be restored again. Her folder still had a position from before the restore.
So one command must have recorded its order there just after the restore had read the folder. That is inferred from the trace and the code. Nothing was lost in silence.

In 30698bc8 the simulated operator follows that advice. It was taken out again, since no run has tried it: a change to the log had given the seed another schedule, which held without it.

The folder now refuses a read from before a restore's leap, and that command fails. A test of real processes stops a command between its read and its record. It was not run on the old code.
A lock from each read to its record would have done as well, but a command that hangs would then hold up a restore.

She also used to pass over every image that the product could not read, which would have hidden a fault of that reading. She now passes over only those with no save.

## After the mends to going back

Seeds 0 to 29 all held, with six rounds each: 1.6 virtual hours, 63 restores and 4 forced removals. The operator passed over only disks with no save.
The two early runs that were put down to her by their symptoms were not run again.

## What it leaves out

It has no relays, proofs, damaged blocks, failing stores, wrong clocks or changes of keys.
The printed hash of the schedule counts nanoseconds, and for some seeds it varies although the trace does not.
