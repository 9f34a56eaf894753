# The cost of the two ends

## The problem

At scale 1, clients and endpoints took four cores each, about 150 µs a round trip, and a reply's overhead was 34 to 46 ms
at p99. Some 40% of all packets carried no payload.

The figures below are single runs of `fenwater`, seed 5, on 8-core virtual machines whose host withheld from under 1% to over
10% of their time. The same build moved by a fifth between runs, so only large differences mean anything. The counts and
the split of the overhead came from counters that were patched in for these runs.

## Counting packets

For each round trip sent, at scale 0.12 and 0.2:

| Packets | Before | After | Why no fewer |
|---|---|---|---|
| Payload | 8.2 | 8.2 | |
| Never-twice acks, doorbells and tokens | 1.7 | 1.7 | Each is one half of a timed exchange, so none can wait |
| Trailers | 1.1 | 0.3 | The rest are probes', bad news, and slow clients' |
| Claims and saved notices | 1.2 | 1.2 | A client needs two more cells within 2.5 s for both to ride, and many send less often |
| Leases | 0.2 | 0.2 | Idle and refused clients have no cell to ride on |
| Plans, set-up, probes and pings | 0.4 to 1 | 0.4 to 0.7 | They grow with every delay, since a spoiled circuit is replaced |
| The survey and calls among servers | 1.5 to 3 | the same | About 8,000 a second, whatever the load |

Only the trailer could go. It reports the exit leg after the reply has left, and cost four packets on a quarter of all round trips.
It may now wait for the next reply, or share a cell with a saved notice. The time comes out of the 2.5 s in which the claim must be
saved. Packets for each never-twice round trip, on virtual time (`cargo test -p alibi-client ride_on -- --nocapture`); 14 is the floor:

| Longest wait | 0.1 a second | 0.5 | 1 | 2 | 4 | 20 |
|---|---|---|---|---|---|---|
| None | 26.6 | 21.9 | 19.5 | 18.3 | 18.0 | 18.1 |
| 0.4 s | 25.9 | 20.1 | 17.6 | 16.0 | 14.8 | 14.0 |
| **1 s** | 25.5 | 19.6 | 16.7 | 14.8 | 14.1 | 14.0 |
| 1.4 s | 25.6 | 19.3 | 16.7 | 14.6 | 14.0 | 14.0 |

A late verdict would let one more round trip leave on a diverted leg, so a figure that is missing, or 1.5 ms above the circuit's
least, leaves at once. An exit that withholds its ack is noticed a second later than before. Someone who waits for her receipts
asks for no wait.

Two other ideas were dropped unbuilt. The exit could hold the reply until the trailer joins it, but that delays every reply. The
endpoint could check a figure that the client assumed as the claim passes, but a claim may take another circuit, and a client signs
only what it measured.

## Taking the ends' own delays out of the proof

A reply that waited for its client's thread had that wait in its RTT. So the lab spread clients over 34 processes and endpoints over
some 50 threads, each of them woken for every packet. The kernel's receive stamp ends that, but it is on the wall clock.

| Danger | Answer |
|---|---|
| A slew makes the wait look longer | Only four fifths are taken off. Linux allows 22.6%, by its tick and its phase-locked loop together. |
| A step forward, or a suspend | The wall clock's lead over the monotonic clock is compared with what it was. |
| A step back and another forward, which cancel out | A timer that the kernel cancels at every step. It alone would not do, since it hears a moment after the step. |
| Packets that the kernel joined have one stamp | Nothing is taken off. |

The socket test of this ran 400 times while the machine's clock was stepped 1,556 times by 5 ms and 0.5 s, both ways, and no
arrival came out before its departure. The relay's doorbell-to-token figure held the end's delay too, so the end now takes that off.
No proof rests on that figure.

## Fewer, busier threads

With that, one crew takes 4,500 clients and one endpoint thread 6,000 round trips a second. The lab's services share a thread
among eight, where each connection had two. An endpoint's thread runs a plain loop, in place of a task, a timer and two channels
for each request, and its calls to the log have moved to another thread.

| Scale 0.2, in turn on one machine | Clients, cores | Endpoints | Packets a second | Of the ceiling | Overhead p50, p99 |
|---|---|---|---|---|---|
| Before | 0.72 | 0.85 | 68,400 | 80.1% | 3.0, 137 ms |
| After | 0.54 | 0.72 | 63,700 | 84.5% | 2.6, 31 ms |

That is less than was hoped. Profiles are flat, and a wake-up still costs 30 to 50 µs, most of it cold caches and leaving idle. At that
scale an endpoint's thread is woken 2.7 times a round trip, and spends 115 µs on it. With 4,400 a second on one thread, as at
scale 1, it is woken 1.4 times and spends 76 µs. A crew then spends 100 µs, of which signing and the allocator are about a tenth each.

## What did not help

| Tried | Clients, cores | Endpoints | Overhead p50 |
|---|---|---|---|
| Waking for every packet, as now | 0.57 | 0.64 | 0.9 ms |
| A busy thread sleeps 200 µs between passes, without listening | 0.55 | 0.70 | 1.1 ms |
| 400 µs | 0.49 | 0.68 | 1.6 ms |
| No naps, but huge pages and a larger cache for the allocator | 0.54 | 0.65 | 0.8 ms |

The naps were expected to halve the cost. But a timer's wake-up is as dear as a packet's in a virtual machine, and a thread that is
busy enough to gain already finds several packets waiting. They are in the history, before the commit "Drop the naps".

A profile that follows one process puts a fifth of its time in `finish_task_switch`. Much of that is probably the profiler's own timer.

## What the tail is made of

Each slow reply was split by where its cells had stayed, from the wire's own stamps. With polling lanes, and as a share of all replies,
those over 5 ms were:

| Cause | Share | |
|---|---|---|
| The offer waited for a new circuit | 0.1% to 0.4% | Real. Refusing it would hide the wait, and cost a proof. |
| A hostile relay was on the circuit, and held or dropped cells | 0.1% to 0.5% | Real, but not the product's delay. |
| A thread waited for a core, or the whole machine stood still | 0.3% to 3% | Comes in bursts of 10 to 300 ms. |
| A crew closed all its sessions at the end of the load | 0.4% of a 15 s run | The lab's doing. They now close one by one. |

The measure also counts the injected jitter and queueing of doorbells and tokens, which carry no tag. A never-twice reply therefore
shows 1.4 ms at the median, where a never-once reply shows 0.4.

The first guess was that handshakes and geometry stood in front of replies. They do not: a crew has about two passes a second
of over 1 ms, and an endpoint fewer. A trace of the scheduler showed the ends waiting behind the judge, the landmarks' surveys and a
kernel thread. Four remedies took turns every 2 s inside one run, so that they met the same noise:

| Crews, endpoints' threads and services | Replies over 5 ms in the median turn, on two machines |
|---|---|
| As any other thread | 0.6%, 1.3% |
| With a time slice of 0.1 ms | 0.6%, 1.1% |
| **At nice -15** | 0.3%, 0.5% |
| Real-time, round robin | 0.4%, 4.7% |

The lab now starts them at nice -10, which leaves a full core's other threads a tenth. An endpoint does not raise its own threads,
since under overload they would starve its calls to the log and its survey. Keeping idle cores polling made no clear difference.

## Memory

Over 23 minutes at scale 0.12 (seed 41, 3.9 million round trips), the clients went from 84 to 95 MiB and the endpoints from 55 to 62.
A count of live allocations by size, over nine minutes at scale 0.2, found nothing that grows with round trips. The clients' live bytes
rose by 2%, as queues reached their longest and plans were renewed; their one step of 5 MiB came as the first plans were renewed. The
endpoints' rose by 0.3 MB a minute, in the sizes of remembered contexts and, it seems, of QUIC's slots for calls. Both have limits, but
the rise had not ended. A session keeps a count for every circuit that ever had an Unproved round trip, now in 28 bytes and not 100.

## A lone message

From Madrid, on a circuit of 14 ms, a message seemed to take 49 ms to be saved, against an aim of three RTTs and the commit. Nothing
was slow. The endpoint now logs how long the log took, and `bench/commands.py distances` shows 43 ms: 12 for the commit,
which crosses Europe, and 31 for two RTTs and the program's exit.
