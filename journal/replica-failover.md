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
