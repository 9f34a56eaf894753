# The log's CPU, latency and memory

The aims were ten times etcd's saved records per CPU-second, 200,000 receipts a second on one shard, and audits at
100,000 receipts a second a core. Figures are from `bench/log.sh` on an 8-core EPYC virtual machine that also ran
the load, unless they say otherwise. CPU is that of all three replicas.

## Signatures are the floor

Only the leader checks them. Microseconds a signature, with every key different:

| Batch | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| ed25519-zebra | 15.0 | 14.8 | 13.8 | 13.5 |
| ed25519-dalek, with keys unpacked beforehand | 10.9 | 11.1 | 10.4 | 10.0 |
| ed25519-zebra, AVX-512 | 11.8 | 10.6 | 10.7 | 10.6 |
| **ed25519-dalek, unpacked keys, AVX-512** | 8.1 | 7.3 | 7.4 | 7.2 |
| The batch equation written out over curve25519-dalek, likewise | 8.3 | 7.0 | 7.3 | 7.1 |

Unpacking a point takes 3.4 µs, and no backend speeds it up. A key need be unpacked only once, but zebra's batch takes only bytes.
dalek's batch takes ready keys and has a stricter equation, so it serves as a short cut: what it passes holds under ZIP 215, and
after a failure zebra checks each signature alone. Our own equation would gain 4% at most, which is no reason to own one.

A first trial of the AVX-512 backend, on a busy machine, showed no gain in a batch (15.1 against 15.7 µs), and it was wrongly
dropped. It needs a compiler flag, which is in `.cargo/config.toml`. `cargo install --git` does not read that file, and gets the second row.

Where one key repeats, zebra merges its terms and wins: 6.4 µs at 64 to a key, without AVX-512. So each batch goes to the library that suits it.
A leader's batch has nearly all different keys. An auditor can sort, so her pages are large: going from 66,000 runs a
page to about 170,000 took the audit from 98,000–111,000 to 114,000–120,000 receipts per CPU-second.

## Against etcd

The first figures, three runs each, were against Debian's 3.4.23 with 300-byte values:

| Load | Saved a second | Per CPU-second | Times etcd's single puts |
|---|---|---|---|
| etcd, single puts | 39,000–43,000 | 7,500–8,300 | 1 |
| etcd, 128 puts a transaction | 82,000–106,000 | 17,000–21,000 | 2.3 |
| 1 claim a run | 146,000–211,000 | 34,000–40,000 | 4.6 |
| `fenwater`'s mix, 1.5 claims a run | 244,000–277,000 | 48,000–54,000 | 6.9 |
| 2 | 349,000–404,000 | 67,000–76,000 | 9.0 |
| 8 | 1.0–1.3 million | 190,000–234,000 | 26 |
| 64 | 2.8–3.2 million | 549,000–619,000 | 76 |

The way to avoid the cost is longer runs. But a slow client would then need cells of its own to send them in time, and eight relay
wake-ups cost far more than one signature. The benchmark's mix is a model of the client's timers; a lab run gave 1.72 claims a run, a
little kinder. So the mix stayed, and the cost of a run had to fall.

Other tenants moved one build's figure between 57,000 and 78,000, and etcd's with it. So each step was judged against etcd in the same run, or
by the profile's total over its time in signatures. Few of these differences are much above that measure's noise of about 4%.

| Step | Result |
|---|---|
| The start, against 3.4.23 | 6.2 times etcd |
| Unpacked keys and AVX-512, against 3.5.16 from here on | 8.0 and 8.2 times |
| Batches of 4,096 at full speed, saves that copy nothing, and link-time optimisation | 9.2 and 9.5 times |
| A short run's claims and verdicts inline | 5% to 9% less CPU in three pairs |
| All of those, on three new seeds | 10.8, 9.5 and 10.6 times |
| Touching a batch's table entries first, so that cache misses overlap | No gain; dropped |
| Checking a batch 256 runs at a time, to stay in cache | No gain; dropped |
| One or two async threads for four | Within the noise; dropped |
| mimalloc | What it saved in allocating, the first touch of each object paid |
| One glibc heap for all threads | A sixth more CPU, and a third less throughput |
| Huge pages for the heap | More kernel time |

Signatures are now two fifths of the CPU. Most of the rest is cache misses, copies and SHA-256, on each of three replicas.

## Long runs, and a margin

Runs of 12 and 45 million receipts had given 193,000 and 108,000 a second, the second on a shared machine. With a machine to itself the same build saved 309,000 a second
over 30 million, so most of that fall was not the log's. But its rate did sink by about a seventh on the way. Three things grow or begin in a long run, and their shares were not
measured apart. Each write took fresh pages, 5% of the profile. The leader's circuits outgrow the processor's caches, since the benchmark packs 20 minutes of them into 90 s. And the scrubber's
second pass starts after a minute.

One build gave 77,000 and 92,000 per CPU-second within two minutes, and etcd 6,600 to 9,600 within an hour. So the two builds of a comparison ran at once, on four cores each.
Each figure is one pair, and pairs differ by a few per cent.

| Step | Per CPU-second |
|---|---|
| Appending in three loops (hash, look up, store), so that misses overlap; anchors in a hash table | +5% |
| Freeing the page cache of what was synced | +5%; nothing in runs one after another |
| 2,048 signatures to a batch, for 512 | +9%; likewise nothing |
| All three | **+7%** |
| Our own batch equation | 0.5 µs of a run's 16, in a loop of its own. Still no reason to own one. |
| ed25519-simd; commonware's curve25519, which unpacks points with AVX-512 | Not tried. The first builds only for such processors. The second puts a length before every message, so it cannot check our signatures. |

On new seeds the ratio to etcd is 11.4, 13.0 and 11.5. A run of 45 million gave 11.4 and 359,000 a second, with 331,000 in its slowest tenth. Against the best that etcd did on that machine,
the same figures would be 8.4 to 9.5, so the margin still depends on the host.

Cargo offers no stable way for a package to set a dependency's `cfg`. So `cargo install --git` needs `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'` to get the faster signatures.

## Reading the log back

An editor read one shard after another, so the 120 hosts of a split run all began at shard 0. That is the likely cause of their six minutes; it was not profiled. She now reads up
to 16 at once, and counts their pages in turn, which keeps an export's order repeatable. On one host the time is the recheck itself: 2.85 million
receipts took 6.3 s on the four cores that the wire left free. The judge's own thread took about 0.3 µs a receipt, so it was left alone.

## Commits

The first batcher let a batch go whenever few were under way. A lone claim never waited, but a commit costs about 3 ms
of CPU in wake-ups and syncs, and the lab's six replicas used 1.33 cores for 1,000 receipts a second.

Now the endpoint marks a run urgent if its client is waiting. Other runs gather for up to 60 ms there and 50 ms at the
leader. The same replicas use 0.49 cores for 1,130 a second, and reply-to-saved went from 2.31 to 2.34 s at p99. A lone
urgent claim is saved in 1.3 to 2.6 ms at the median, against etcd's 0.8 to 2.7.

## Memory

Everything that the log keeps was bounded, so I expected flat memory. But in an hour at a tenth of the load the log's replicas grew by half, and so
did the directory's. There were two kinds of cause, and no leak.

**Bounds that take hours to reach.**

| What | Was | Is |
|---|---|---|
| The leader's circuits | The last 100,000, open or not | Those used in the last 90 to 180 s |
| Old Raft entries | 8 MiB, and 256 MiB for a follower that is down | Also at most one save, and 16 saves |
| Recent runs' hashes, 18 MB | Full after 800,000 runs | The same, since it decides what is stored. That is two minutes at full load. |
| QUIC's state for each call slot ever used, 360 bytes | 1,024 slots a connection, filled at one call a second | 32 at the directory |
| The open segment's contexts | Dropped with the segment | The same |

**The allocator's slack.** I first blamed cached circuits for pinning pages, and called `malloc_trim` every 10 s, which helped little. The larger cause was
that each save cloned a buffer of up to 16 MiB, on whichever thread was free. Freeing such a buffer makes glibc raise the slack that it allows at the top of
every thread's heap, and `malloc_trim` does not touch that. Now a save shares the appended pieces, and the slack is fixed. Resident MB at full speed:

| | Leader | Followers |
|---|---|---|
| glibc alone, 15 to 40 million receipts | 659 rising to 796 | |
| With `malloc_trim`, 10 to 45 million | 514 to 609 | 166 rising to 270 |
| Saves that copy nothing, 5 to 20 million | 229 to 285 | 96 to 153 |
| And fixed slack | 212 to 280 | 81 to 134 |
| The same over 45 million, a shard's hour, from the first minute of seven | 288 to 327 | 126 to 152 |

That last run still rose by a tenth, mostly in its first half. mimalloc was flat too, at 287 to 367 MB for the leader, but an allocator is chosen for the whole
program, it added 8 MB to an idle process, and thousands of relays run the same program.

**The slack again.** In an hour at full load six replicas still went from 537 to 653 MiB. `mallinfo2`, at 33,334 receipts a second on one shard, showed live data flat after five minutes: 70 MiB on a follower and 143 on the
leader. But nearly every heap held the 8 MiB of slack that it was allowed, and each burst of work added threads, and so heaps. Resident MiB, as means over 90 s:

| | Leader, at 4.5, 6, 7.5 and 9 minutes | A follower, at 3 and 9 | CPU at full speed |
|---|---|---|---|
| 8 MiB of slack | 218, 227, 241, 247, then 255 | 117, 128 | |
| **512 KiB** | 208, 216, 220, 221 | 110, 110 | The same, in two pairs |
| 512 KiB, and commands applied on one thread | 204, 210, 218, 220 | 107, 107 | |
| 2 MiB, that thread, and four heaps at most | 221, 232, 238, 240 | 107, 105 | |
| 256 KiB, and every buffer over 128 KiB mapped by itself | 189, 198, 202, 202 | 102, 101 | A tenth more |

My first guess was that unsaved bytes, passing from one pool thread to the next, made the slack. A thread for the machine changed nothing, and was dropped. These runs lasted nine minutes, at twice a shard's usual
load. A single reading also swings by about 20 MiB between saves.

## Why 25 times etcd was not reached

All three replicas at full speed, with 2.9 claims a signature, in the development profile. The leader has 72% of the samples.

| Signatures | The C library: copying and allocating | Kernel | Look-ups | Encoding | SHA-256 | Calls and Raft | Geometry |
|---|---|---|---|---|---|---|---|
| 29% | 13% | 13% | 12% | 9% | 6% | 7% | 2% |

Going from 15 times to 25 must remove 40%. Outside the signatures no function has over 6%, so nothing was changed. Longer runs would do it: in a release build without link-time optimisation,
six claims a signature saved 95,080 for each CPU-second, against 60,411 at 2.9. That is 1.57 times, in one run each, and clients would pay for it by waiting longer for receipts.

The benchmark had stopped working when stages began to end at an exit, since it changed a circuit's exit and kept its times. It now changes the entry.
