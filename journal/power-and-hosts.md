# Two questions for real machines

1. Do the witnesses, the inbox's stores and the archive keep what clients were told, through power losses and partitions under load? SIGKILL keeps unsynced writes, so one machine cannot show a missing `fsync`.
2. Does the share hold as hosts are added, on an equal wire? Scale 1 already [fills 32 cores](earth-share.md).

Nothing was lost while the S3 servers synced. With servers that do not, the archive lost receipts, and said so.
Scale 10 proved 68.7%, where scale 1 proved 76.1% on a better wire. The wire explains between 3 and 7 points of that gap, so the aim of 2 points is not shown to be met.

All runs used a development build of `97c8dae5`, on virtual machines that share their processors and reach each other through tunnels. They cost 193 core-hours.

## Power losses

`tools/promise-check/power.py` ran on 16 hosts. Five held the replicas, four the witnesses, two an S3 server, and three a bureau.
The bureaus had one folder, three folders, and a folder with two buckets. Roles were kept apart because any `fsync` on a file system saves every program's renames there.
The log dropped each segment within about a second, so nearly every receipt rested on the archive alone. The S3 servers were MinIO, in folders with `chattr +S +D`.

24 reporters ran `send`, `send-file` and `post` on a host that stayed up. Four more had their homes on one that lost power, and their record on a disk that did not.
An item that `post` called stored was taken out of her outbox, which would otherwise have sent it again and hidden a loss.

| Under load | What followed |
|---|---|
| 37 faults drawn in 300 s. Power losses: all hosts 6 times, the witnesses 6, the bureaus 5, both S3 servers 2, one host 6. Partitions: 12, of which 2 were one-way. | After each loss of all, a message was Proved and saved 1.0 to 1.4 s after the nodes were started. |
| The hosts of the log's leader, a witness and an S3 server were destroyed. | No message succeeded for 1.4 s. |
| A minute later, all the others lost power. | 63 s without service, of which a minute is the wait for the fifth replica. |
| Those three were replaced. | Replicas and witness served within 10 s. The new bucket had its 1,116 segments within 150 s, and the inbox's items within 290 s. |
| All lost power, and every replica started on a disk that was 3 s old. | Both groups stopped, since the witnesses had seen more. The audit failed. |
| All lost power again. The replicas got their later disks back, and the bureau with buckets lost its whole disk. | `status` passed within 80 s. |

| Reporters were told of | Found at the end |
|---|---|
| 24,525 saved receipts of messages | All, with the same verdicts, among 296,815 that an editor with no memory exported |
| 32,098 stored messages and files | All, with the right hash, in every folder of their bureau |
| 5,734 posted items | All, at a new desk |

No reporter's snapshots went back, over 177 of them. The check of the folders failed twice through the way it was run: one listing was made 30 ms before a last message came, and once an older listing was used.
Against the right listings all 32,098 matched. The check now refuses a listing that is older than the last command.

**The control.** With `fsync` and `fdatasync` made to do nothing, one power loss took all 466 saved receipts, 603 stored items and 102 posts, and the check said so. The witnesses forgot too, and the groups ran on.

### An S3 server that does not sync

SeaweedFS 4.18, started as the tests start it, answers before it syncs. With two of them, one power loss of all hosts took 32 dropped segments for good. `status` said `archive_lost`, and the audit exited 1.
Reading a copy back proves nothing here, since the server reads its own cache. `status` found nothing missing from the inbox, whose own folder had synced.

The manual already asked for a server that syncs, and now names this one. With the default `disk_gb`, a copy is usually old before its segment is dropped. It is not when an archive is first added, or returns from an outage.
Dropping only segments whose copies are a few minutes old should close most of that window. That was not built.

### Not shown

- The kernels did not reboot, so no anchor needed a new survey. No block was half written.
- The buckets were not listed. They were checked by `status`, by the audit, and by refilling a folder from them.
- An archive in folders was not tried, since it needs a shared mount. Nor was MinIO without `chattr`.
- An endpoint shared its disk with its inbox, and a log replica with a directory replica. One's syncs can hide the other's missing sync of a folder.
- Half a minute after an S3 server died, messages to its bureau took about 1.2 s in place of 0.2 s. That lasted 25 s, until the next power loss, and did not come back. The cause was not found.

## Adding hosts

`bench/split.py --seed 7411 --warmup-s 50 --duration-s 30`, one run a row. Each unit of scale had three hosts of 4 cores and ten of 8. Every promise held in every run: scale 10 had 18.9 million round trips, 3,353 detours and no false proof.

| Scale | Hosts | Delay added | Mean lateness | Packets over 1 ms late | Overhead p50, p99 | Proved | A second | Nodes' cores |
|---|---|---|---|---|---|---|---|---|
| 1 | 13 | | 228 µs | 6.6% | 2.5, 53 ms | 76.1% | 25,417 | 14.7 |
| 1 | 13 | 1 ms | 372 | 15.0% | 3.5, 55 | 75.1% | 25,077 | 14.1 |
| 1 | 13 | 1 ms | 441 | 16.0% | 4.0, 70 | 74.0% | 24,709 | 14.5 |
| 1 | 13 | 3 ms | 976 | 26.7% | 8.2, 289 | 68.8% | 22,971 | 14.2 |
| 1 | 33 | | 363 | 8.4% | 2.8, 795 | 74.8% | 24,948 | 18.8 |
| 3 | 39 | | 756 | 13.9% | 4.4, 2,294 | 72.0% | 72,099 | 45.4 |
| 10 | 130 | | 918 | 17.8% | 5.2, 1,942 | 68.7% | 229,042 | 150.2 |

[The last such run](ten-times.md#on-a-new-seed) proved 55.9%, on a wire that was twice as late, so the gain is not the product's alone.

### No wire was equal

The first try made each hop of the world 3 ms longer, to hide the real transit at any scale (`--hop-ms`, in `0bfc5cb4`). Scale 1 was then later than before, at 523 µs, and proved 54.2% of a ceiling of 59.8%.
The wrong guess was that lateness is transit. Much of it is time that other tenants take from a host, and no hop hides that.
At scale 10 they took 4% of the median host with clients, and 29% of the worst. Clients proved 69.4% on the 27 hosts that lost under 2%, and 62.9% on the nine that lost over 15%.

The second try added delay to scale 1, which gives a curve to read the larger runs against. A steady delay is not a stall, so the answer depends on what is matched.

| Points against scale 1, at the same | Scale 3 | Scale 10 |
|---|---|---|
| Mean lateness, which the manual says to match | +1.1 | −0.7 |
| Median overhead | −1.5 | **−3.8** |
| Share of packets over 1 ms late | **−3.2** | **−4.4** |
| Nothing | **−4.1** | **−7.4** |

The ceiling of the world of scale 10 is 1.6 points lower, and the table does not allow for that. Its nodes took 10.2 to 10.7 times the cores of scale 1 on 13 hosts, against an aim of 10.5. Its p99 misses the aim of 20 ms a hundredfold.
A better control is scale 1 on the very hosts of scale 10. It was run only on those of scale 3, where it proved 2.8 points more than scale 3 did.

### What fills first

| Cores | Clients | Relays | Endpoints | Log | Planners | Directory | Witnesses |
|---|---|---|---|---|---|---|---|
| Scale 1 | 4.4 | 4.9 | 3.2 | 1.1 | 0.68 | 0.29 | 0.13 |
| Scale 3 | 13.9 | 13.9 | 10.8 | 3.1 | 2.7 | 0.61 | 0.28 |
| Scale 10 | 45.9 | 38.7 | 41.4 | 11.4 | 11.2 | 0.99 | 0.63 |
| On its busiest host, at scale 1 | 0.47 | 0.67 | 0.71 | 0.51 | 0.24 | 0.16 | 0.04 |
| At scale 10 | 0.56 | 0.65 | 0.90 | 0.87 | 0.46 | 0.41 | 0.19 |

No role was full, and every host was at least a tenth idle. The endpoints come nearest: the world gives each bureau as many instances, so the busiest take three times the average.
Planners grow fastest, at 16 times. Clients switched circuits 25 times as often, which may be why.

## What would cap a hundred times

These are drawn on from the runs above and from earlier entries. None was measured at that size.

| Part | Why more hosts do not help | Near scale |
|---|---|---|
| The witnesses' sums of stored items | They have room for about 300 endpoints, and the world has 15 for each unit of scale. Past that, a restore of the directory needs a person. | 20 |
| A witness | Each hears every shard. It took 0.16 cores on average at scale 10, and gains 0.014 for each unit. | One core at 70 |
| The busiest landmark | There are 64 at any scale ([the census](ten-times.md#what-would-cap-a-hundred-times)). | 65 |
| The directory's leader | There is one. It took 0.41 cores, and gained 0.016 for each unit from scale 3 on. It also takes a write for each item that an inbox stores, which this world has none of. | One core at 50 |
| A planner | Each follows every relay. One's cost rose from 0.23 to 0.37 cores for the same number of clients. | Not known |

[Credentials](credentials.md#what-would-cap-a-hundred-times) and [the archive](archive.md) have limits of their own. On shared machines the share would give way before any of these.
