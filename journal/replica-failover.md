# Replacing a leader within 2 s

**Problem.** Receipts must be saved again within 2 s of a leader's death, at 20 MB/s, and a busy machine must not cause elections. The figures are from
the `measure` test, on a 32-core machine that other work kept at a load of 15 to 200. A gap is the longest time with no write confirmed.

**Callers are told.** A dead leader refuses nothing, and a timeout short enough for 2 s would repeat large batches whenever a disk was slow. So each
caller keeps a long poll at every replica, and drops its calls when one names a new leader.

| Silence before standing | Batch to a follower | Window of a call | Links | Gaps in six kills | Other |
|---|---|---|---|---|---|
| 1.05 to 1.3 s | 2 MiB | 16 MiB | loopback | 1.13 to 1.38 s | |
| 1.05 to 1.3 s | 2 MiB | 16 MiB | 7 ms each way | 1.42 to 1.60 s | A follower that had been down for 3 s took 18 s to catch up, and an empty one 60 s for 3 GB. |
| 0.85 to 1.1 s | 8 MiB | 16 MiB | 7 ms each way | not reached | An election under load with no fault, while a status call also went unanswered for 1 s. |
| **0.85 to 1.1 s** | **8 MiB** | **2 MiB** | 7 ms each way | 1.17 to 1.65 s | No such election. An empty follower took 18.5 s for 1.5 GB. |

The shorter silence leaves room for a split vote. The likely cause of the needless election is that the test's links have unbounded queues: a heartbeat
goes first at the socket, but not past 8 MiB that has already left. The machine's load of 120 could also explain it. Each row is one run.

Only one batch is in flight to a follower. Pipelining would save up to a round trip for each write, but means more syncs and wake-ups, and a
profile of a log shard shows that those, not bytes or cryptography, are most of its CPU. It was not built.

## When the directory's leader dies too

Saving once paused for 2.14 s, and in an hour's run for 3.1 s. Reading the path of a run found four waits.

| Wait | Why | Now |
|---|---|---|
| Up to 4 s for a new snapshot | A follower's long poll stayed with a dead directory replica until QUIC gave up. Endpoints on the other replicas gave out newer snapshots meanwhile, and the log waited for its own feed. | A call moves on when its replica is replaced as leader. The log also fetches a snapshot up to 16 ahead of its feed, and after 100 ms asks every replica. |
| An election, for an old snapshot | A restarted log replica holds only the newest, and each fetch made a quorum-confirmed read. | A replica that has the snapshot answers alone. Only "there is none" needs the quorum. |
| Up to 1 s between tries | The endpoint backed off, and each try gathered for 110 ms again, as did every run whose context the new leader lacked. | At most 300 ms, and a retry leaves at once. |
| 0.3 to 0.55 s for each split vote | Two replicas whose pre-votes cross both stand. Two such splits would pass 2 s. | The lesser one's pre-vote is refused. |

None of this touches a vote, a floor or an entry, so the recovery rule and its model stand. Nor does it weaken revocation. The log never made a fresh read
to judge a run: it uses the roster that it has, and a revoked client could always name an older snapshot. The endpoint, which gave out the newer one, has the newer roster.

Having the endpoint send the snapshot with the run would need no directory at all. It was not built: it adds a call and a second source of anchors, to cover
only a snapshot that no live replica has applied.

`fenwater` at scale 0.02 and load 6 (seed 501), with one shard, 24 landmarks and a relay leaving or joining each second, lost both leaders every 9 s. The directory's died
1 s before the log's, with it, or 0.5 or 1 s after. Both builds ran at once, on four cores each.

| | Pause in saving, median of 36 | Longest | Reply to saved, p99 of the run |
|---|---|---|---|
| Before | 1.23 s | 1.58 s | 6.36 s |
| After | 1.19 s | 1.35 s | 2.65 s |

So the 2.14 s did not come again even before. A pause ends with the first receipt saved, and among many clients some name a snapshot that the log has. The waits show in
the last column.

On the final build and two new seeds (611 and 612), the longest pauses in 36 such faults each were 1.28 and 1.37 s.
