# Lanes that poll beside their relays

## The problem

At scale 1 the relays and the wire took 15 of 32 cores, and replies came 2 to 4 ms late at the median, which cost 5 to 8 points of the
Proved share. In a profile 37% of a lane's time was the interrupt that wakes a relay on another core. The relay then paid again, for leaving
idle, and each lane paid for programming a timer. A virtual machine traps all three.

Each figure is one short run, without link-time optimisation unless noted, on AMD EPYC virtual machines.
The 32-core ones were a generation older than the 8-core ones.

## What a hop must cost

A C program echoed 700 bytes between a polling thread and sleeping processes, all on one core.

| Processes | Pages that each touches | A hop |
|---|---|---|
| 1 | 0, 40 | 12.0, 12.3 µs |
| 500 | 0, 40 | 15.6, 19.4 µs |
| 2,000 | 0, 40 | 18.1, 24.1 µs |

Connected sockets (16.0 against 15.6), real-time relays (14.7), and relays that don't preempt the lane, fed four at a time (15.4), gained nothing
clear. So the lab's 40 µs could fall to about 25, and only by keeping a hop on one core. Below that are the kernel's two sends and two receives.
Shared memory or Unix sockets would be cheaper, but the relay measured would no longer be the product's.

## What was built

A lane polls on each of some cores, and yields at every turn. A relay is pinned to one of those cores, its packets are handed in memory to that
core's lane, and it answers through the lane that woke it. No privilege is needed.

| `fenwater`, 8 cores, scale 0.2 | Relays and wire, less polling | Wire late | Overhead p50 |
|---|---|---|---|
| Two real-time lanes on cores of their own | 2.7 cores | 28 µs | 1.48 ms |
| Four polling lanes | 1.8 | 10 | 0.81 |
| The same, with planners and replicas at ordinary priority | 1.8 | 11 | 1.35 |

| 32 cores, scale 1, one machine | Relays and wire, less polling | Overhead p50, p99 | Of the ceiling |
|---|---|---|---|
| Eight real-time lanes | 14.5 cores | 2.26, 8.6 ms | 84.4% |
| 16 polling lanes | 9.4 | 1.01, 5.9 | 88.2% |
| 18 polling lanes | 8.9 | 0.96, 5.2 | 88.4% |

How many cores the lanes get was settled on `fenwater-meetable`, which sends half as much again. These runs had link-time optimisation.

| Lanes of 32 cores | Proved and saved a second | What filled first |
|---|---|---|
| 16, on a host that withheld 2.6 cores | 4,507 | The lanes |
| 18, on that host and on a quiet one | 32,857 and 34,761 | Both sides were three quarters full |
| 20, on the quiet one | 22,452 | The other cores, where the log then starved: saving took 36 s at p99 |

## What went wrong

- **A fixed seating.** Dealing relays out by capacity looked even, and the first run at scale 1 proved 48%, with 3 cores spare and 7% of
  packets over a millisecond late. Load follows geography. Now the fullest cores give relays to the emptiest five times a second. The ends
  were made cheaper at the same time, so the two gains were not measured apart.
- **Too few cores.** With 3 of 8 at scale 0.25 the lanes saturated while the rest idled a third of the time. A split of the cores cannot lend, which is its price.
- **Every socket answering through the lane that woke it.** Each lane then worked out every client's link. Only relays do so now.
- **Blaming the lanes for stalls.** Those in the first traces were the profiler starting.

Starting relays without address randomisation raised saturated lanes from 87,600 to 96,500 packets a second. The likely cause is that they then share
what the branch predictor learns. Huge pages for the heaps of the runner, clients and endpoints changed nothing in two pairs of runs, and were dropped.

## On several hosts

Scale 1 ran on ten 8-core hosts, whose virtual network takes a core on each and about 0.5 ms one way. Figures are single hosts' shares of the ceiling.

| Lanes on each host | Wire late | Overhead p50 | Of the ceiling |
|---|---|---|---|
| Four that sleep beside their relays | 0.3 to 0.8 ms | 6.3 to 6.7 ms | 65% to 68% |
| Three that poll | 0.1 to 0.2 | 4.9 to 5.2 | 78% |
| Four that poll | 0.2 | 4.9 | 78% |
| The same, with one lane sending to each host | 0.2 | 4.5 | 78% |

The first two rows also sent packets of short links at once, with no gathering. The last sends fewer datagrams, and was kept for that.
Most of the overhead is not lateness. A host knows
another's clock only to within the least transit time, so never being early adds that time to each hop. Using one host's estimate for both
directions would make round trips exact, but one direction early, so it was not built. [A common clock](common-clock.md) later did that safely. Placing relays on hosts by geography was not built either: the busiest cities span many hosts.

## What is left

A packet costs 25 to 32 µs in all. About an eighth of that is the interrupt for a client or endpoint, which run on other cores. Lanes
carry 31,000 packets a second each when full, and past that the whole network collapses, because late probes make clients build more circuits.

## How the cores are shared

A light run has one Earth thread, which takes real-time priority if the user may have it. From 800 round trips a second, on five cores or
more, the Earth takes up to 9 in 16 of the cores and polls on them. Each relay shares one of those cores with the thread that delivers its
packets, and is moved if that core is fuller than the others. Any idle thread may deliver to a client or an endpoint. On the remaining cores, planners and replicas give way to all else, and
clients, endpoints and their services go first if the user may raise a priority, but are kept off a sixth of those cores.
