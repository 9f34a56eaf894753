# A large log

## The problem

An audit read every segment that held one of its sessions, whole: a story with 0.5% of a 2.6 GB log read 6.4 GB. And a shard had no limit, so after a year
at full load a new replica would take two days to fill.

## The index

| Question | Options | Chosen |
|---|---|---|
| Who builds it | Every replica as it appends; the leader, once a segment is sealed | The leader. Appending costs no more, a restart has nothing to rebuild, and old logs need no other migration. |
| The key of a story | A hash of its normal form; each label as it was typed | As typed. The filter picks among the labels, so a change of normal form cannot hide a receipt. |
| What it points to | Records; tiles of 64 | Tiles. A proof needs the whole tile's hashes anyway. |
| Hashes below a tile | One for every 8 leaves; none | None. It would save most of the hashing in a read, but cost 4 bytes a run and hash every leaf again on the leader. Not built. |

Finding the tiles was not enough. A tile's leaves need the hashes of 64 other contexts, and so the segment's whole dictionary. The index therefore also
has each context's hash and each part's offset. It takes 2.7% of a segment.

`logbench --grow-to`, with a story of 10,000 runs of one claim spread evenly over the log. One replica and the auditor shared four cores, in the dev profile, with
the files in the page cache and only eight snapshots. Seconds, three runs each:

| | 10 million receipts | 100 million, 6.2 GB |
|---|---|---|
| Tiles read on four threads | 0.49 to 0.51, in the larger log's first tenth | 0.83 to 0.94 |
| And the proof's nodes too | 0.45 to 0.49 | 0.58 to 0.64 |

The open segment is still scanned. It had about 60 and 20 MB here, and may have 256.

### Cold, and with dates

A replica drops what it writes from the page cache, so a first audit is always cold. And an audit with dates read its open sessions again on all days, the chosen ones
included. Release builds on 8 cores, at 200 million receipts, in seconds:

| | Cold | Warm | Cold, with dates | Warm, with dates |
|---|---|---|---|---|
| Before | 0.83 to 0.90 | 0.44 to 0.45 | 1.13 to 1.42 | 0.72 to 0.91 |
| Only the other days are read again; 16 tiles are asked of the disk at once | 0.81 to 1.01 | 0.55 to 0.63 | 0.74 to 0.77 | 0.52 to 0.57 |
| And the next segment's index is read ahead | 0.76 to 0.85 | 0.49 to 0.56 | 0.70 to 0.77 | 0.45 to 0.50 |

The rows are separate sittings on a shared host, so only the dates' gain is clear of the noise there. At 20 million, cold audits went from 0.8 s to 0.6. Cold means the guest's cache, and not
its host's. While the host was busy and a replica was being filled, single audits took 0.5 to 1.3 s. The replica spends about 1.3 CPU-seconds on one, on four threads.

Those threads once deadlocked. A reader held the open segment's dictionary while it waited for them, a second waited to extend it, and the threads' own tasks queued behind
the second. It took 100 readers of a growing segment to show it. A dictionary is now handed out with no lock, and copied if it must grow while in use.

## A shard's size

| Option | |
|---|---|
| A new replica votes once it has the newest files, and copies the rest later | It would count as a copy of receipts that it lacks. |
| A process hosts a new group whenever the last is full | Nobody need act, but the host's disk still fills, and every call would need a group's number. |
| A full shard takes no more sessions | Chosen. Clients could already move to another shard. |

If every shard is full they all stay open, since refusing receipts would stop every reporter. So the bound needs an operator who adds shards.

## Filling a replica

The bound had been worked out from a copy on loopback. Between two machines 100 ms apart, a shard of 250 GB would have taken two and a half hours.
`logbench --grow-to 200000000 --refill`, with 8 GB:

| Chunks of 1 MB under way | MB/s at 100 ms |
|---|---|
| Four, and one file after another | 28 |
| One more for each that came within 40 ms of the quickest, and one fewer for each that did not; files overlap | 27 |
| The same, allowing twice the quickest | About 35. It swung between 4 and 16, since the sender's pacing looks like a queue. |
| As many as the last 2 s delivered in two round trips and 100 ms. Chosen. | 46 under load, 60 without |
| Bare calls, 16 at once, with no disk: what this link carries | 64 |
| The same with BBR for Cubic | 55, losing a quarter of the packets |

A fixed large window would be simpler, but on a slow link with deep buffers the leader's heartbeats would wait behind it. With no delay it copies 108 to 110 MB/s.
So the default size became 150 GB.

## Batches

Runs were urgent or not, and those of the shipped client all were. Now the wait after a batch grows with its size, up to 30 ms at the endpoint and again at the leader.
At 33,334 receipts a second, saving took 62 ms at the median and 165 at p99, against 110 and 284 for the runs that were not urgent, for about 6% more CPU.
A writer with one run under way at a time now waits 6 ms for each, and not 2. Every run urgent was not measured.
