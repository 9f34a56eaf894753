# Letting claims, notices and leases ride

**Problem.** Payload needs 8 packets a round trip, and the aim for all kinds together is 12. The simulator counted 14.9 in `fenwater-uneven` at scale 0.1, before any call among servers:
8.4 of payload, 4.0 of control, 2.4 of survey and 0.1 of set-up. Every figure here is one run in the development profile, on seed 7 unless it says otherwise. The waits were chosen on the world that they are measured on.

## The roofline

With three relays a round trip needs 8 packets and 9 wake-ups: six at relays, two at the endpoint (the request and the service's reply), and one at the client. At 26 µs each that is about 235 µs.
Any message in a cell of its own adds 4 packets and 4 wake-ups. A throwaway build counted such cells at scale 0.03:

| Cells of their own, for 10,000 requests | Nothing lingers | Runs linger 2 s, notices 2.5 s |
|---|---|---|
| Saved notices | 3,041 | 1,137 |
| Runs of claims | 1,816 | 1,128 |
| Questions under `echo`, from a tenth of the clients | 1,920 | 1,923 |
| Leases alone, both ways | 1,312 | 1,335 |
| Plans, probes and pings | 752 | 713 |

## How long to linger

The client now says how long a notice may wait, since only she knows whether she will send again. `fenwater-uneven` at scale 0.03, simulated:

| Run waits, s | Notice waits, s | Control packets a round trip | Reply to saved in s, p50 | p99 |
|---|---|---|---|---|
| Before | | 3.88 | 1.24 | 2.20 |
| 2 | 0 | 3.76 | 1.21 | 3.98 |
| 0 | 2.5 | 3.17 | 1.40 | 4.39 |
| **1** | **1.5** | 3.06 | 1.43 | 4.36 |
| 2 | 2.5 | 2.94 | 1.43 | 5.64 |
| 4 | 4 | 2.79 | 1.43 | 6.75 |
| 2, and claims are signed for any request that leaves | 2.5 | 2.95 | 0.62 | 5.21 |
| 1, with all that follows | 1.5 | 2.94 | 1.42 | 4.36 |

The guess had been a saving of over 2 packets. But half the clients send under once in 2 s, and `echo` is about a quarter of the control packets.
Signing for any request halves the median, and was dropped since it takes more signatures. Claims are still signed and written to her disk within 1.8 s, so a killed client loses no more than before.

A lease fell due at 8 s while a reply was awaited, which for a busy client is nearly always, and then took two cells. It now waits until 12 s for a request. That was not measured alone.
Streams keep their old timing, since their cells are full. An endpoint holds a lingering run for up to 400 ms, to share a call to the log.

## Fewer packets made an overload worse

One test gives a world 1.4 times the packets that it usually needs, and then a burst. Lingering shrank that machine by 7%, and the share Proved 5 to 15 s later fell. The figures are for seeds 3, 4 and 5.

| | Share Proved |
|---|---|
| Nothing lingers | 0.97, 0.95, 0.96 |
| Lingering | 0.89, 0.85, 0.85 |
| Repeats linger too | 0.90, 0.85, 0.84 |
| Her usual gap rises faster than it falls | 0.90, 0.81, 0.80 |
| All linger after a queue, whatever her rhythm. Kept, unless she waits for receipts. | 0.91, 0.90, 0.87 |
| The kept form, on a later client with other changes to pacing | 0.81, 0.76 on two seeds |
| The same, with an allowance for upkeep of 0.25 cells a second, and not 0.35 | 0.90, 0.85, 0.86 |
| **0.15** | 0.94, 0.92, 0.93 |
| 0.05 | 0.98, 0.97, 0.99 |

The first guesses blamed the outbox. The cause was the allowance, which is meant to keep her near her usual cells, and still counted claims that now ride. At 0.05 a client who sends seldom would get one cell in 20 s, which seemed too few.

The new timing also uncovered an older fault. In 5 of 150 seeds, with or without lingering, two silent circuits' probes took her whole allowance, and she turned to TCP up to 7 s late. That dial now comes first, unless she has met a queue.

## Standing costs

Real processes on four cores of a busy machine: 600 relays, 64 landmarks, 46 endpoints and 500 clients, while the survey's first sweeps were still going. The later build has other changes too, so trust only large differences.

| | CPU before, ms a second | After | Wake-ups a second before | After |
|---|---|---|---|---|
| Surveys | 686 | 369 | 5,822 | 4,622 |
| The log | 601 | 499 | 7,941 | 7,019 |
| Endpoints, less their surveys | 412 | 393 | 4,622 | 4,325 |
| Relays' looks at `network.toml` | 39 | 15 | 263 | 248 |

A surveyor worked out at every turn whether it could prove a disc for each other anchor, and now skips those with a survey. Its challenges leave in passes, and routine timings share a call.
The first passes were exactly 250 ms apart, so surveyors that started together sent their bursts together, and the overload test's calm start proved 37%. They are now jittered, and first visits are not bunched.

## Not built

- **Fewer commits.** The log's cost here follows its commits and not its runs. Holding lingering runs at the leader would gain little at full load, where prompt runs alone should cause as many commits.
- **Rarer keep-alives.** By estimate they are 1% of the CPU at full load, and a dead peer would be found later.
- **Leaving the last answer under `echo` to the next cue.** It would make 16 packets 14, but it delays the verdict that can stop a circuit.
- **An endpoint's threads by circuit.** The kernel steers a joined train of packets by its first, so threads would also have to hand cells to each other.

[Later work](ends-wake-ups.md) spread an endpoint's threads by circuit, and kept lingering only for after a queue.
