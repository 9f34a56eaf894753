# What a relay costs

The aim was three times Tor's round trips for each relay CPU-second, half its p99 at 20,000 a second, and under 8 MiB.
Figures are from `bench/relay.sh` on an 8-core virtual machine (AMD EPYC), as medians with ranges. Its host was shared,
and the same build moved by a third between sittings, so only figures from one table can be compared.

## Where the time goes

| Load | Profile |
|---|---|
| Saturated | 81% in the program, over half of that in AES-GCM and its wrappers; 17% in the kernel. Segmentation offload had already made the sockets cheap. |
| 20,000 a second | 76% in the kernel. Sleeping, and waking the next process, are 43% of the whole. |
| 784 relays in the lab | Flat, and odd: `as_fd` took 2.1%, a search of three addresses 1.8%, `expf` 0.9%. |

The last is how a real network runs. Functions of a few instructions can't cost that much by running, so the likely
cost is the first touch of each page after a sleep. The wrong guess had been that cryptography and the number of
system calls mattered most. `--triples 250` was added to measure this case: 750 relays that mostly sleep.

## What was tried

Round trips for each relay CPU-second. The first table is the whole program. The second is a program of the relay
alone with link-time optimisation, which builds faster; each row adds to the one above.

| Build | 750 relays, 5,000 a second | 3 relays, saturated |
|---|---|---|
| Incremental | 3,304 (2,981 to 3,340) | 74,200 (68,300 to 91,100) |
| Plain release | 3,536 (3,063 to 3,551) | 84,700 (73,300 to 100,600) |
| Fat link-time optimisation, one unit | 3,748 (3,106 to 3,775) | 81,800 (76,900 to 93,000) |

| Change | 750 relays, 5,000 a second | 3 relays, saturated |
|---|---|---|
| None | 3,596 (3,334 to 3,738) | 70,700 (56,900 to 76,700) |
| One blocking receive, not a poll and a batch; metering in lots; no registrar call until it is due | 3,736 (3,587 to 4,196) | 67,600 (64,300 to 74,500) |
| ring's AES-GCM for AWS-LC's | 3,804 (3,748 to 4,355) | 81,000 (75,900 to 83,900) |

Both changes were kept, though only ring's gain when saturated is clear of the noise. A relay goes back to batches
above 10,000 packets a second. A sleeping relay still costs about 40 µs a cell, so fewer packets matter more than
anything left in its loop.

Not tried: `sendmmsg` across peers, which needs unsafe code or a second socket library, and helps only a busy entry
relay; and waiting to gather a batch, which would buy CPU with the very delay that spoils proofs.

The lab's own share of a hop is in [polling-lanes.md](polling-lanes.md).

## Waiting for keys

A saturated relay with 1,000 circuits took 2.3 µs a cell, of which its three AES-GCM calls take 0.9 when their keys are in the cache. The hottest instructions
outside them were the first reads of a circuit, which is 2.2 kB. So a relay now prefetches the next cell's circuit. In the development profile, five runs each:

| Change | Round trips for each relay CPU-second | A second |
|---|---|---|
| None | 51,500 (45,800 to 55,900) | 123,000 |
| Prefetching, which was kept | 64,200 (63,200 to 69,400) | 150,000 |
| And sending after every 100 packets | 62,500 (58,100 to 64,500) | 171,000 |
| Or reading 4 trains at a time, and not 32 | 65,000 (59,900 to 71,100) | 173,000 |

Smaller batches only let three saturated relays overlap more. It does nothing for a relay that sleeps between packets, as nearly all do, since that has no next cell.
Sealing a cell took 311 ns with ring, 282 with AWS-LC and 382 with graviola, so the library stayed.

## Memory

A relay with a few circuits has 1 MiB of its own. It was 9.5 MiB resident, because the kernel maps the one `alibi` program and
the C library in blocks around each page that starting up touches. A program of the relay alone was 5.2 MiB, but would be a second
thing to install. Now a relay unmaps those unwritten pages once it has started: the code brought it to 7.2 MiB, and the constants
too to 5.5. They are shared and stay in the page cache, so this shows what a relay needs more than it frees memory.
With 1,000 circuits a saturated relay has under 6 MiB of its own, and Tor's largest has 62.

## The benchmark

One load generator drives both sides, with exact Poisson times. Tor reaches about 22,000 round trips a CPU-second under
it, more than the 12,000 to 18,000 expected, and its p99 is near 1 ms at best. Three sittings gave p99s at 20,000 a
second of 0.48, 1.27 and 0.54 ms against its best setting's 1.09, 1.68 and 2.08. Four clients share the circuits, as
four Tor clients do, which lets the entry relay send trains of packets. `--variants` gives every circuit its own
address, as a real entry would see: that costs 40% when saturated, and Tor was not measured so.

Five later sittings, on a noisier host, gave 1.71, 0.70, 1.23, 3.14 and 2.83 ms against 2.72, 2.39, 2.40, 12.00 and 4.38. The relay's
median was 0.4 to 0.5 ms in all of them, so the p99 there is likely the host's.
