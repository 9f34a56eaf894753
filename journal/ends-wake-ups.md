# What the two ends spend on a round trip

**Problem.** In [the uneven world](uneven-world.md) an endpoint and a client each cost about 200 µs a round trip. An endpoint that is busy alone costs 33.

The small world below has three of that world's bureaus with all their 991 clients, so each endpoint has its true load. It has 24 landmarks, and 180 or 1,500 relays.
It ran in the development profile, on four cores of a machine that was full of compilers. There a relay's wake-up took about 60 µs, and 26 on a quiet one. So costs are given in relay wake-ups of the same run. Each figure is one run.

## The roofline

A process that sleeps between packets pays for waking with cold caches, and little for its work. The 33 µs is out of reach at 200 round trips a second, since it comes from never sleeping.
The floors are estimates. The last column is with the changes below, and 1,500 relays.

| For each round trip sent | What it cannot avoid | Floor, in wake-ups | At 26 µs | Measured, in wake-ups |
|---|---|---|---|---|
| Three relays | Six cells | 6 | 156 µs | |
| Endpoint | A request and its service's reply, and a TCP write | 2.5 | 65 µs | 4.9 |
| Client | 1.55 offers, since a third are refused; a reply; a third of a signature | 2.7 | 70 µs | 5.0 |
| Log | A third of a signature's check | | 10 µs | |
| All | | | 300 µs | |

| An endpoint's profile | Share |
|---|---|
| The circuits' thread, woken 2.1 times a round trip | 70% |
| Within that: the service's TCP connection; the UDP socket; cells, claims and leases | 14%; 11%; 25% |
| Calls to the log, the planners and the directory | 21% |
| The survey | 3% |
| Summaries of the snapshot | 1% |

The guess had been that some cost grew with the number of relays or endpoints. None stood out between 180 and 1,500 relays.

## What each change gained

| Change | Before | After |
|---|---|---|
| A client reads her folder's times, and lists it only if they changed. She had listed it for each offer and reply, to find other commands' snapshots. | 16% of her profile | 6.3 wake-ups a round trip became 5.2, with the claims' change below |
| A thread with nothing to do sleeps through its ticks. An idle endpoint with 32 threads, which kept calling an absent directory: | 235 wake-ups a second | 93 |
| A patient run joins any call that leaves for the log, where it had a lane of its own. Wake-ups of the log's disk threads: | 753 a second | 519 |
| A notice that has ridden takes its timer with it, and notices fall due on a grid of 32 ms, not 8. With the claims' change, which adds cells: | 2.5 wake-ups a round trip | 2.3 |

Two changes in one tick of a file system's clock leave a folder the same times. So the client relies on them only after a listing made 3 s after she first saw them.

## Threads by circuit

The kernel chose a thread by the sender's address, so one exit filled one thread. It now chooses by the link id. It steers a joined train by its first packet, so a thread hands the others to their owners.
A handed packet keeps the kernel's stamp, and its owner reads the clocks after it has it. So the hand-over can only make an arrival seem later. What one exit can now push through was not measured.

## Lingering was not worth its delay

Simulated `fenwater-uneven` at scale 0.03, on seed 7. A run that rides early now leaves the rest of its gathering time to its notice, so that one deadline bounds both.

| Gathers, s | Rides from, s | Then the endpoint has, s | Control packets a round trip | Reply to saved at p99, s |
|---|---|---|---|---|
| [Always lingering](riding.md), at `cc29407e` | | | 2.89 | 4.39 |
| 1.6 | 0 | 0.25 | 3.36 | 2.07 |
| 1.6 | 0.5 | 0.25 | 3.36 | 2.07 |
| 1.6 | 1.0 | 0.25 | 3.48 | 2.09 |
| **1.6** | **1.2** | **0.25** | 3.56 | 2.09 |
| 1.3 | 0.7 | 0.55 | 3.48 | 2.07 |
| 1.0 | 0.5 | 0.85 | 3.51 | 2.06 |

On seed 4411, which was not tuned on, the packets went from 2.47 to 3.14, and the p99 from 4.36 to 2.13 s. Two thirds of a packet is about 17 µs, or 2% of a round trip's CPU.
So claims now linger only after a queue, when packets are scarce. Riding sooner than 1.2 s saves a little more, but takes more signatures and more room in the log.

The new timing uncovered a fault on one seed of the client's mixed faults. A client that woke from a rest drew her stopped circuits again, paid for each as a failed try, and refused her first offer. Such a draw now costs no wait.

## All together, on a quiet machine

`bench/world.py fenwater-uneven --scale 0.4 --seed 9417 --duration-s 15 --warmup-s 35` on 32 cores, in release builds without link-time optimisation, three runs of each in turn. No run had a false proof or a lost receipt.

| | Before, at `4b543d18` | After, at `f4259cfc` |
|---|---|---|
| CPU a round trip, µs | 845; 826; 816 | 868; 810; 834 |
| Clients, cores | 2.08; 2.06; 2.06 | 1.90; 1.84; 1.89 |
| Endpoints | 2.78; 2.70; 2.69 | 2.79; 2.64; 2.75 |
| Relays | 2.23; 2.20; 2.14 | 2.58; 2.30; 2.42 |
| Log | 0.83; 0.81; 0.79 | 0.82; 0.76; 0.80 |
| Thousands of packets a second | 140; 139; 139 | 146; 144; 146 |
| Reply to saved at p99, s | 4.36 in each | 2.28; 2.21; 2.23 |
| Proved and saved a second | 10,113; 10,129; 10,147 | 10,118; 10,107; 10,169 |

So the whole costs what it did. The clients' gain paid for the quicker receipts, whose packets the relays carry.
Here an endpoint costs 270 µs a round trip and a client 185, which is four times and 2.6 times their floors. The small world had put both at about twice.
The ends may pay more for a wake-up than relays do, whose cores the Earth keeps from idling. That is a guess, since this world was not profiled.

## Not built

- **Rarer keep-alives.** An endpoint has a dozen connections, and its thread for calls wakes 90 times a second at the least load. By estimate keep-alives are half of that, and 2% of the whole. But a dead or restarted replica would be noticed later.
- **Reading a service's replies only when a request wakes the thread.** It takes a timer, and [a timer's wake-up is as dear](ends-speed.md#what-did-not-help) unless over 400 requests come a second.
- **Fewer cells under `echo`.** They are about 0.8 of the packets here. Each ends a timed pair or brings a verdict.

## A second look

The new timing of claims made one seed of the fading count's test take a fourth circuit. That was chance. Seeds 280 to 679 were run with the client's and the endpoint's timers as they were, and as they are.

| | Before | After |
|---|---|---|
| Seeds with losses on over three circuits | 72 | 61 |
| Such circuits, mean and most | 3.19, 5 | 3.16, 5 |
| Unproved round trips for each seed | 59.5 | 59.0 |

A thread does few handshakes while its socket is never empty. With lanes it judged that by a batch from which cells had been handed on, or which its bell had emptied. So it could do a handshake in every turn while it was behind. This was found by reading. The lane now tells whether the whole batch was full.
