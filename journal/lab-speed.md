# Making the lab keep up

## The problem

The first run of `fenwater` at scale 0.05 proved 14% of the ceiling. The wire reports its own lateness, which was 7 ms on average.
Its one thread spent 64% of its time waiting for a CPU, and was preempted 30 times for each time that it slept.

The figures below are single short runs on 32-core virtual machines, with 10 s of scored time unless noted. The first table's machine was
busy with compilers, so only its order of magnitude means anything.

## The wire's threads

| Scale 0.05, busy machine | Wire late, on average | Of the ceiling |
|---|---|---|
| One lane | 36 ms | 5% |
| One lane, nice -20 | 2.2 ms | 42% |
| One lane, real-time | 2.9 ms | 43% |
| Three lanes, real-time | 0.037 ms | 76% |

The wrong guess was 5 µs a packet, from the cost of batched system calls. A profile showed 46% of a lane's time in waking the receiver. A
saturated lane takes about 15 µs a packet. One that sleeps between packets takes 40 to 60, since leaving idle is dear in a virtual machine.
Sixteen lanes spent 6.6 cores on 104,000 packets a second, and eight carry 253,000 on the same, so lanes stop at a quarter of the cores.

## Collapse with half the cores idle

On a quiet machine, scale 0.25 proved 47% of the ceiling on 16 cores, and scale 1 proved 8%. At scale 1 the wire carried 526,000 packets a
second for 6,600 round trips: a little delay makes round trips Unproved, clients build and probe new circuits, and that adds delay. The lab can't
remove that loop, but it was supplying the delay.

- Client and endpoint threads were sized for 3,000 and 2,500 round trips a second, and replies queued behind handshakes. They now get 1,000 and 800.
- Lanes stalled while a hash table grew, and could while a hijacked country's outline was first built. Both now happen before the run.
- 30,000 clients started in one instant. They now start at 50 a second for each core.

With those, and the planner's own changes, scale 0.25 proved 80%, but 0.4 still collapsed. Relays waited 137 to 259 µs for a CPU at each wake-up while
other cores idled, which fits the kernel putting a woken process on its waker's core. Pinning was tried first on an 8-core machine, where it
made no clear difference and was nearly dropped. On 32 cores:

| Scale | Proved and saved a second, unpinned | Lanes and relays pinned | Relay's wait, unpinned | Pinned |
|---|---|---|---|---|
| 0.15 | 3,302 | 3,338 | 209 µs | 24 µs |
| 0.25 | 5,262 | 5,585 | 137 µs | 47 µs |
| 0.4 | 1,321 | 8,647 | 259 µs | 62 µs |

## Keeping planners and replicas off the relays' cores

This was tried from outside, by setting the running processes' affinity, on a build with link-time optimisation.

| Scale | Sharing 24 cores | On 4 cores of their own | Cores used, sharing |
|---|---|---|---|
| 0.5 | 10,971 | 11,059 | 18.5 |
| 0.65 | 14,388 | 14,464 | 22.2 |
| 0.8 | 17,271 | 5,359 | 26.1 |

It gains under 1% while there is room, and leaves less room. The collapse at 0.8 came in a run where the host also withheld four times
as much CPU, so it isn't shown to be the cause. It was not adopted.

## What came next

At scale 0.8 the cores still went to wake-ups: 7.9 for relays and 6.6 for the wire. Lanes on cores of their own were then replaced by
[lanes that poll beside their relays](polling-lanes.md).
