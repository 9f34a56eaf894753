# The archive

## The problem

At `fenwater`'s load a shard filled in 31 hours. A year took 288 shards, each added by hand, and an audit needed all of them up. A new replica copied for an hour.

## Choices

Those that lost were reasoned out, and not built.

| Question | Options | Chosen |
|---|---|---|
| Who drops | Each replica by itself; all, by one command | One command. Repairs, refills and backups all rest on every replica having the same files. |
| What "two independent stores" means | Two lines in a file; an id kept in each store; a fresh mark that a majority must read | The mark. The easy mistake is a folder that exists on every host and is shared by none. The leader would write two copies to its own disk, read them back, and have everyone drop. One check finds that, a lost mount, and two names for one store. |
| Where the stores are listed | In the replicated state; in a file of each home | The file. The state would need no restart, but would put keys that can delete the archive into every backup. |
| Where the key is | A new file; the state | The state, beside the objects' names, so that neither outlives the other. It is derived from the signing key, so a shard that is restored from before the archive began comes to the same one, unless the keys were changed between. Each object's name depends on the key, so two keys never meet at one path. |
| One object | A multipart upload; chunks of 4 MiB | Chunks. A leader that dies leaves parts of an upload that no listing shows, and so no prune deletes. |
| Nonces | Random; the block's number, under a key for each content | The latter. Any leader makes the same bytes, so one function archives, checks, repairs and backs up. |
| The layout | The six files as they are; with every leaf's hash (35% larger); sorted by story | As they are, so that one reader serves both places, and no conversion can lose a receipt. See the audit's time for what that costs. |
| Backups | Name the objects only; copy them | Copy. The manual has always promised that a backup has every receipt. |

## What was nearly missed

- **The tree.** It takes a byte for each run: some 350 GB in a year. It is now cut into pieces that are archived too. A proof of a recent leaf needs only its own piece and the crown.
- **One backup folder.** A backup refuses to let go of a file that grew and was then removed, since that may be a fork. With an archive this befalls the open segment of nearly every backup. The backup now compares its part with the archived file.
- **An audit of today reads every old index**, to follow its sessions back. So an archive that was down would have stopped every audit. A filter of each segment's sessions would grow without end. Instead the auditor goes on, as she does past a pruned segment, and stops if a session has a gap. She could miss only a second, worse receipt for a round trip that she has seen.
- **An editor's last checkpoint** ends within a tile, whose records may be archived. She now checks the whole tiles at once, and the rest later.
- **A restore leaves objects that no state names.** Deleting unknown objects would destroy the last copy of saved receipts. Keeping them would defeat pruning. They go when their day is pruned, unless a hold covers them.
- **A full store takes no mark.** At first it was then neither read for repairs nor swept, so pruning could not have made room in it.

An independent test found [seven more](archive-under-faults.md).

Two SeaweedFS servers on one machine failed each other in five of nine runs, on different addresses and in different network namespaces. Each names sockets in `/tmp` after its ports.

## Measurements

`logbench --grow-to N --disk-gb G`, in the dev profile. The load, one replica, the stores and the auditor shared four cores, on a machine with a load average near 100.
The story has 10,000 runs, spread evenly over the log. A cold audit follows a restart of the replica, with nothing in the page cache.

| Stores | Receipts | `disk_gb` | Log, GB | Most seen on the disk | Saved and archived a second | MB of memory, saving and after audits | Cold audit, s | Warm |
|---|---|---|---|---|---|---|---|---|
| Folders | 15 million | 0.5 | 0.66 | 0.44 | 195,000 | 282, 278 | 1.14 to 1.26 | 0.71 to 0.78 |
| Folders | 70 million | 0.5 | 3.07 | 0.45 | 198,000 | 524, 617 | 2.07 to 2.43 | 1.89 to 2.23 |
| SeaweedFS | 10 million | 0.1 | 0.54 | 0.09 | 133,000 | 341, 419 | 2.47, 2.48 | 1.58, 1.75 |

The second row's replica had served the first row's audits, so its memory while saving includes the cache of blocks. That has a bound of 128 MiB. Where the rest of the rise went was not found out.
A new replica of the third had its vote in 2.3 s under full load, at 37 MB/s. At that rate the default of 2 GB takes 54 s.

Three replicas on those four cores, with segments of 4 MB, saved and archived 101,000 a second flat out. At 33,334 a second the slowest write took 0.5 s, and 2.7 s when the leader was killed.
Each ran once, with one shard, and its audit found every receipt. So 350,000 a second with no gap over 1 s is not shown: an election alone takes 1.2 s, and an endpoint tries another shard only after 1 s.

The folders' rows are from before this change, which was measured alone on 30 million receipts, alternately:

| | Cold audit, s | The replica's system time, s |
|---|---|---|
| A call for each span | 2.09, 2.27, 1.99 | 1.5 to 1.8 |
| A call for each chunk's spans, in a folder | 1.50, 1.85, 1.37 | 0.9 to 1.0 |

Those audits fetched 381 MB in two runs and about 570 MB in four. Sixteen segments ahead can overrun the cache, so it is now eight.

**2 s in a billion is not reached.** An audit costs a tile for each receipt, which does not grow with the log, and a segment's table of context hashes for each segment that has any. That table is about 1% of a full segment.
A segment without the story costs one or two blocks. By estimate, a story that is spread over all 160 segments of a billion would fetch about 1 GB, and take 3 to 5 s here.
Keeping each leaf's hash beside its tile would remove the table, for a third more storage. A distant bucket was not tried.

## What still grows

Each segment stays in the state, and its files in the manifest's list of removed ones. These times are of a made-up state, and a save holds up writes for its length:

| Segments | State | A save | A reader's view | Looking for work |
|---|---|---|---|---|
| 250, or 1.6 billion receipts | 29 kB | 0.08 ms | 0.01 ms | 0.03 ms |
| 16,000 | 1.9 MB | 4.5 ms | 0.1 ms | 3 ms |
| 165,000, or a year of `fenwater` in one shard | 20 MB | 55 ms | 12 ms | 54 ms |

The leader therefore looks for work less often as the archive grows. At ten times the load, four shards would each reach the last row in five months.
That is what caps a hundred times: the list of old segments must then move to the archive too.

A restore does not take back the segments that it lost, although the archive may have them whole. Each object says what it holds, so that can be added.
