# A crowd's packets

**Problem.** At three times the relays' capacity, the story's worst ten seconds were 27% of its best (`surge-3x`, scale 1: 372 and 1,355 a
second), and `surge` fell to about 60% of what its relays could carry.

## Where the packets went

Packets a second from the story's relays, which can send 28,900, counted by kind in real runs of `surge-3x` at scale 1, seed 7.

| | Payload | Other cells: probes, plans, leases, claims, queries, closings | Creates and their answers | Rejects | Survey |
|---|---|---|---|---|---|
| Before, the first 5 s | 6,875 | 5,333 | 2,788 | 2,147 | 154 |
| Before, settled | 9,101 | 2,720 | 1,559 | 486 | 86 |
| After, the first 5 s | 10,871 | 4,312 | 603 | 68 | 84 |
| After, settled | 10,468 | 1,019 | 265 | 42 | 95 |

These relays send about 760 packets a second, and a client in Johannesburg has 6.5 ms of slack, which is five packets' time for six queues. By
the M/D/1 queue, a tenth of round trips fail at under half of the capacity, and each fourth failure costs a circuit. So no design proves much over
40% of the bare capacity here. The old rule admitted up to at least 55%.

The rehearsal sends no control cells, so it showed none of this, and 8 shared cores were too noisy to tune on. The tuning used a throwaway
harness instead: 3,000 real client cores, real relays, endpoint, planner and surveyors on virtual time, with each uplink a packet queue. It was within a few
points of real runs. Figures below are from it, at scale 1 on seed 7, as the share of the relays' capacity (`surge-3x`) or of the offers (`surge`) in the
first ten seconds.

## Options

| Step | `surge-3x` | `surge` | |
|---|---|---|---|
| Admit by the wait alone, with no floor of 55%; ask a shed client to leave, and let it keep the circuit for its claims | 21% | 73% | Settled at 38%, but the onset was no better than with closing |
| Spare a warned circuit for 3 s, and wait 1 s after being shed | 19% | 74% | Queues overflowed, so 660 live circuits a second were given up for dead, each after three probes and six pings |
| Drop the cell that is shed | 18% | 76% | The queries about dropped cells were worse: 25,000 cells a second, and 100 of payload |
| Put those queries off; wait 2 s; hold offers through 4 s | 34% | 81% | Kept. Dropping only in a long queue gave 30%, and never dropping 29% |
| Weigh a drawn relay by how many can follow it; escalate the wait more slowly | 36% | 90% | Kept: see below |
| Admit up to 0.55 ms and not 0.6, let held offers out sooner, and escalate a little faster | 34% | 86% | Kept, for fewer Unproved and shorter holds |
| No query at all; wait 3 s, and 2 s between tries | 36% | 87% | Kept. The shed all send their last claims 2 s later, and tries on top of that shed half of the rest |

Holding offers is part of the gain, and it has a price: a held offer is late by seconds, so the reply overhead's p99 in a surge is 8 to 9 s.

**Draws.** Before the surge, Cape Town's relays ran at 60% and Johannesburg's at 13%. A hop beside the endpoint forces every later hop there, so
drawing hop by hop puts over 40% of Johannesburg's hops, by calculation, on the only relays that Cape Town's own clients can use. Simply favouring relays near the client
did as well or better (78%, then 86% at a weight of 0.3 for the others and 93% at 0.02), but it would overload the few relays near a story that files to a
well-served bureau, so it was not kept.

## On seeds that nothing was tuned on

Real runs are `bench/surge.py` for 60 s on 8 shared cores. Each figure is the worst ten seconds, and each is one run.

| World | Seeds | Real | On virtual time |
|---|---|---|---|
| `surge`, of the offers | 21, 22, 23 | 67%, 46%, 79%: 13,333 a second is beyond 8 cores, and the other clients lost 3.4, 6.8 and 1.0 points | 87%, 89%, 85% |
| At scale 0.5 | 21, 22, 23 | 73%, 75%, 79.5%; the others lost at most 1.1 points | 75%, 76%, 83% |
| At scale 0.25 | 21, twice | 61%, 66%, which is little better than before | 59% |
| `surge-3x`, of its best ten seconds | 21 to 25 | 86%, 88%, 92%, 87%, 89%, with 6% to 10% of the capacity lost halfway | |
| At scale 0.25 | 21, twice | 61%; and 14% on a machine that lost a fifth of its time to other tenants | 53% |

Smaller scales have smaller relays, whose queues spoil proofs at a lower load, so they are harder worlds and not samples of the full one. At scale 0.5 on seed 21,
the story's share and worst ten seconds were 29% and 25% under `fastest`, 66% and 52% under `queues`, 78% and 75% under `spare`, and 78% and 73% under `combined`.

## What did not help

| Idea | Result |
|---|---|
| A waiting client moves to a bootstrap circuit through other relays, and asks for a fresh plan before each try | Within 5% either way among all 6,000 relays, and 4% to 10% worse among 600, where its contacts include the full ones |
| Admitting up to a wait of 0.8 ms | The same goodput, with half as many Unproved again or more |
| Shedding at 16 packets of excess, with twice the urgency | 2 or 3 points less once settled |
| Longer waits after being turned away (eight times for each) | In a real run, goodput took 14 s to return after the onset, and not 6 |
| Clients that ramp up slowly | Not built. At one round trip a second, any burst that a quiet network must allow is a second of the surge |
| Sharing by rate and not by circuit | Not built. At a round trip every two seconds, most claims need cells of their own, which nearly doubles the packets |

## What limits it now

The judge's capacity counts every relay alike, but Durban's suit few clients and stand at 40%, and Cape Town's own clients can use only Cape Town's. On
seed 9 those have little over half of the packets that their clients need. Their clients have 20 ms of slack and could fill them, but a relay does not know a circuit's slack.
In `surge-3x` the largest relay takes 6% to 10% of the capacity with it, and more of the goodput, since a large relay can run fuller.
