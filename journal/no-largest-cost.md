# A round trip has no largest cost

**Problem.** In [the uneven world](uneven-world.md) all nodes take 577 to 765 µs a round trip, and the aim is 380. [The last try](ends-wake-ups.md) gained nothing, and left the endpoint at four times its estimated floor.

**Outcome.** The aim is not met. Five changes were built, and none lowered the whole by more than the runs differ. Three that remove system calls were kept, and two were dropped.

## The roofline

The profile is of four of that world's bureaus with all their 1,495 clients, 200 volunteers, 10 landmarks and one replica for each group. It ran in the development profile, on four cores of a busy machine, and sent about 700 round trips a second.
Worlds of 7 and 14 bureaus collapsed on those cores. So the counts and shares are from the small world, and the times are from the 100 bureaus of the next section.

| For each round trip sent | Sleeps | Kernel | Hottest function of ours | µs at scale 0.4 | Estimated floor, µs | Times the floor |
|---|---|---|---|---|---|---|
| Relays | 10 | 55% | 3% | 225 | 156 | 1.4 |
| Endpoint, all threads | 3.7 | | | 245 | 65 | 3.8 |
| Its thread for circuits, about 70% | 2.7 | 43% | 2% | | | |
| Its thread for calls, about 25% | 0.8 | 26% | 1% | | | |
| Clients | 2.2 | 27% | 4% | 165 | 70 | 2.4 |
| Log | 1.3 | 26% | under 1% | 75 | 10 | 7.5 |
| Planners, directory and witnesses | | | | 70 | | |

The allocator has about 6% of an endpoint and 8% of a client. Reading clocks has 1% to 5% of each role, and signing about 4% of a client.
Without all three, the whole would fall by about a tenth.

The endpoint's floor took 2.5 wake-ups at a relay's price. Three things make up the gap.

- It is woken 3.7 times, since the floor left out calls and the survey.
- Part of its cost does not fall with the load. All endpoints took about 2.5 cores at 10,000 a second, and 4.8 at 26,000 in another sitting. A line through those leaves about one core at no load, which is 100 µs a round trip at scale 0.4.
- The lab keeps each relay on one core, and lets endpoints wander over 15. Pinning them saved about a tenth, as shown below.

The log's floor counts only signatures. Its cost hardly follows the load: 0.76 cores at 10,000 a second and 1.0 at 26,000. Each shard commits up to 33 times a second once a few hundred runs come in that time.

## Four small changes

| Change | Its own count, in the small world with all four | |
|---|---|---|
| A dozing socket keeps a timeout of 128 ms at least. A landmark had halved it seven times in each 100 ms. | 994 system calls a second became 3, for ten landmarks | Kept |
| A client relies on a folder's times after 0.1 s, if they are finer than a millisecond. After each rewrite of her ledger she had listed the folder at every offer and reply for 3 s. | Over 2% of a profile that met a rewrite | Kept |
| QUIC's timers are made anew, since one that is put off still wakes its thread at the old time. Three chores of 250 ms share one beat. | 142 wake-ups a second became 116, for an endpoint's thread for calls, in one run each | Kept |
| Batches for the log gather up to four times as long where they take long anyway, at `8aa7c23a` | No fewer packets or disk syncs | Dropped |

All four together, by `bench/world.py fenwater-uneven --scale 0.4 --seed 9801 --duration-s 12 --warmup-s 30` on 32 quiet cores, in release builds with link-time optimisation, in turn:

| | Before, at `6145a669` | After, at `516f20e8` |
|---|---|---|
| CPU a round trip, µs | 799; 763; 772 | 787; 766; 753 |
| Clients, cores | 1.70; 1.64; 1.65 | 1.68; 1.65; 1.64 |
| Endpoints | 2.55; 2.45; 2.46 | 2.51; 2.47; 2.46 |
| Relays | 2.39; 2.18; 2.27 | 2.31; 2.20; 2.16 |
| Log | 0.78; 0.76; 0.76 | 0.77; 0.76; 0.74 |
| Packets for each Proved round trip | 14.2; 14.1; 14.0 | 14.1; 14.1; 14.1 |

I had guessed that the listing was a tenth of a large group of clients, and that slower batches would halve the log. Both guesses were wrong.
Payload is 8.6 of the packets. Reaching 12 would take most of the three that claims, notices and leases use, and [lingering](ends-wake-ups.md#lingering-was-not-worth-its-delay) buys only two thirds of one.

## Huge pages, and pinned cores

Functions of a few instructions stand high in every profile, which suggested misses in the page tables. In a ring of 450 sleeping processes, calling into 40 pages of shared code took 3.2 to 4.0 µs, and 0.9 to 1.1 from huge pages.
So `516f20e8` links the program at a 2 MiB boundary, and has the kernel collapse it into huge pages.

The kernel of the runs above did not do that for a file on disk. So these ran the program from a tmpfs with `huge=advise`, without link-time optimisation. Each figure is one run.

| The ends' processes | µs, small pages | Huge pages | Endpoints' CPU over relays', in those two runs |
|---|---|---|---|
| Wander over 15 cores | 973, on a disturbed host | 866 | 1.14; 1.14 |
| Each pinned, with endpoints on 12 cores | 805 | 774 | 1.02; 1.03 |
| Each pinned, with endpoints on 5 cores | 784 | 769 | 1.00; 0.98 |

Huge pages gain 2% to 4%, and raise a relay's resident memory from 8 MB to 30. They were dropped. Pinning would only flatter the lab, and was not built.

## A saturated relay

[Three times Tor](relay-threads.md) and 0.6.0's four had come from different machines and builds. Here both ran in turn, by `bench/relay.sh --rates 0 --runs 2` without link-time optimisation, three times. Tor was not run.

| | Round trips for each relay CPU-second | Median |
|---|---|---|
| 0.6.0 | 62,480 to 69,173 | 65,900 |
| `051fee01` | 57,438 to 71,368 | 59,800 |

So the relay has lost about a tenth, not a quarter, and the ranges overlap. The cause was not traced.

## The relays that are not listed

About 200 relays are not listed as the network opens at scale 1. I had guessed that they were the 180 that lie about their places, but those are listed first and dropped later.
They are the world's smallest relays, with a capacity of under 5 packets a second. Asking for a ticket fills such an uplink for a quarter of a second or more. The Earth queues for 100 ms at most, so it drops the registration that follows.
The worlds have 197 such relays at scale 1, and 89 at scale 0.4, where 89 to 95 were not listed. In the small world they were the very ten. `--log-level debug` now names them.

## Not built

- **A relay's thread for `network.toml`** wakes every 3 s. By estimate that is 1% of the whole. Reading the file in the packet loop would put a disk's wait into timed round trips.
- **One thread for an endpoint's circuits and calls.** It would save a wake-up for each call, and put snapshots and handshakes in front of replies.
- **Fewer threads for the log, directory and planners.** About half of their sleeps are one thread handing work to another. Those roles are a sixth of the whole, and a busy log needs its threads.
