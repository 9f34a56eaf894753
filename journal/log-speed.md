# The log's CPU, latency and memory

The aims were ten times etcd's saved records per CPU-second, 200,000 receipts a second on one shard, and audits at
100,000 receipts a second a core. Figures are from `bench/log.sh` on a quiet 8-core EPYC virtual machine that also ran
the load, unless they say otherwise. CPU is that of all three replicas.

## Signatures are the floor

Only the leader checks them. Microseconds a signature, on a busy 32-core machine:

| Batch | 1 | 16 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Every key different | 40 | 19.5 | 16.8 | 15.1 | 14.7 |
| 4 to a key | 40 | 12.2 | 10.0 | 8.9 | 8.2 |
| 64 to a key | 40 | 10.3 | 7.9 | 7.1 | 6.4 |

We use ed25519-zebra, because it merges a key's terms and because its batch and single checks always agree. I expected
much of curve25519-dalek's AVX-512 backend. It took a single check from 40 to 31 µs, and a batch of 1,024 from 15.1 to
15.7, so it is not used. About two fifths of a batch's time is decompressing points, which no backend speeds up.

A leader's batch has nearly all different keys. An auditor can sort, so her pages are large: going from 66,000 runs a
page to about 170,000 took the audit from 98,000–111,000 to 114,000–120,000 receipts per CPU-second.

## Against etcd

Three runs each. etcd is Debian's 3.4.23 with 300-byte values.

| Load | Saved a second | Per CPU-second | Times etcd's single puts |
|---|---|---|---|
| etcd, single puts | 39,000–43,000 | 7,500–8,300 | 1 |
| etcd, 128 puts a transaction | 82,000–106,000 | 17,000–21,000 | 2.3 |
| 1 claim a run | 146,000–211,000 | 34,000–40,000 | 4.6 |
| `fenwater`'s mix, 1.5 claims a run | 244,000–277,000 | 48,000–54,000 | 6.9 |
| 2 | 349,000–404,000 | 67,000–76,000 | 9.0 |
| 8 | 1.0–1.3 million | 190,000–234,000 | 26 |
| 64 | 2.8–3.2 million | 549,000–619,000 | 76 |

Ten times is missed on the real mix, and met from between 2 and 4 claims a run. It would allow 19 µs a run for all three
replicas, and a signature takes most of that. The way to avoid the cost is longer runs. But a slow client would then need
cells of its own to send them in time, and eight relay wake-ups cost far more than one signature. The benchmark's mix is
a model of the client's timers; a lab run gave 1.72 claims a run, a little kinder.

## Commits

The first batcher let a batch go whenever few were under way. A lone claim never waited, but a commit costs about 3 ms
of CPU in wake-ups and syncs, and the lab's six replicas used 1.33 cores for 1,000 receipts a second.

Now the endpoint marks a run urgent if its client is waiting. Other runs gather for up to 60 ms there and 50 ms at the
leader. The same replicas use 0.49 cores for 1,130 a second, and reply-to-saved went from 2.31 to 2.34 s at p99. A lone
urgent claim is saved in 1.3 to 2.6 ms at the median, against etcd's 0.8 to 2.7.

## Memory

Everything that the log keeps is bounded, so I expected flat memory. Over 40 million receipts at full speed it was not.
Resident MB of the leader:

| Receipts so far | 6 million | 15 million | 27 million | 40 million |
|---|---|---|---|---|
| glibc | 546 | 659 | 733 | 796 |
| mimalloc, preloaded | 287 | 315 | 367 | 342 |
| glibc, `malloc_trim` every 10 s | 469 | 601 | 662 | 673 |

Batches pass through many threads, and glibc keeps each one's heap at its peak. mimalloc also saved up to a tenth of the
CPU, but an allocator is chosen for the whole program, and it added 8 MB to an idle replica; thousands of relays run the
same program. So the log trims. That is the lesser cure: the leader stayed between 652 and 689 MB over the last 15
million receipts, which is twice what it needs, and no run was long enough to show that it stays there. The likely cause
is that cached circuits, which live long, pin pages among each batch's short-lived objects. At `fenwater`'s own rate a
replica used about 120 MB after 10 s.
