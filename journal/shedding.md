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

## What makes the best and worst ten seconds

This part is from real runs of `surge-3x` on seeds 7 to 10, with each relay's packets and each client's tries counted by the second. The story breaks at
15 s, and the largest relay dies at 36 s. Admission does not oscillate: from 18 s on, the relays of Johannesburg and of Cape Town mostly stay within
a few points of their limits. The judge counts a round trip in the second of its offer, and that is where the waves come from.

| Seconds | What happens |
|---|---|
| 15 | Some 800 circuits are shed or stopped, and about two in three of the round trips sent are Unproved. |
| 16 to 25 | Their last claims (500 cells a second) and their tries (550 a second) take much of the room. But their offers are held, and count here when they are sent later. This is often the *best* window. |
| 22 to 31 | The held offers leave in place of new ones. This is often the *worst*. |
| 36 to 45 | The largest relay has 6% to 11% of the capacity and more of the load, since it can run at 60% or more and a usual one at 45%. Finding it dead costs about 300 a second for 3 s. This is the worst otherwise. |
| 55 to 60 | Held offers leave after the load has ended, which adds about 5%. |

Holding offers for 1 s and not 4 shows the true onset: 575 to 1,236 a second for the first three seconds, and a worst window of 60% to 80% of the best. The
guess that the dead relay's partners refill slowly held only for Durban's, on two seeds of four. The others were at or near their limits throughout.

## Tolerant circuits

Cape Town's clients have 20 ms of slack and lost no round trips to queues, while their relays stood at 45%. So a circuit may now say that it can afford more.

| Option | `surge-3x`, seeds 7 and 8 | `surge` at scale 0.5, seed 7: a second, and worst 10 s | |
|---|---|---|---|
| As before | 1,689 and 1,551 a second | 5,815, 84% | |
| One flag: 8 ms of slack is admitted up to 1.6 ms | 1,806 and 1,678 | 5,997, 85% | Kept |
| A middle class too, and plans that offer fuller relays | 1,819 and 1,732 | | Twice the Unproved in Johannesburg |
| Admit everyone up to 0.8 ms | 6% to 7% more, on 8 cores | | Two or three times the Unproved in Johannesburg |
| A new plan after 12 refusals and not 6 | | 5,684, 81% | Where there is room, a new plan finds it |
| That, and longer waits after a refusal | With the flag and longer waits still, 1,861 and 1,715 | 5,665, 80% | A client cannot tell the two worlds apart |
| Those and the flag, and 5 s or more after being shed | 1,727 and 1,626, admitting up to 0.7 ms | 5,227, 73% | |

Each is one run. The `surge-3x` runs had 4 cores each, and the same setting could differ by a tenth on a disturbed machine.

**What it leaks.** All three relays learn whether the circuit has 8 ms to spare, and the entry knows her address. The flag is sent only in a crowd, but one refusal
makes a client think that there is one. A relay could already learn as much by adding 8 ms and seeing whether she stays, or less exactly by counting her probes.
A figure for the slack would have narrowed down her countries, so there is only the flag. A client may lie, and gains a place at others' cost.

On seeds that were not tuned on, with `bench/surge.py` for 60 s on 8 cores, before and after:

| `surge-3x`, seed | 31 | 32 | 33 | 34 | 35 |
|---|---|---|---|---|---|
| Proved a second | 1,575, 1,653 | 1,612, 1,768 | 1,563, 1,766 | 1,624, 1,727 | 1,589, 1,622 |
| Worst 10 s | 1,403, 1,536 | 1,506, 1,704 | 1,474, 1,677 | 1,542, 1,628 | 1,508, 1,534 |
| Of the best | 81.0%, 82.4% | 88.5%, 89.2% | 90.0%, 88.8% | 91.9%, 85.7% | 90.3%, 89.9% |
| Capacity left after the death | 90.7% | 93.2% | 89.4% | 94.3% | 92.9% |
| Points that others lose | 0.5, none | 2.0, 0.8 | 0.2, 0.6 | 1.4, 0.6 | 4.2, none |

| `surge --scale 0.5`, seed | 31 | 32 | 33 |
|---|---|---|---|
| Proved a second | 5,345, 5,599 | 5,627, 5,700 | 5,912, 6,046 |
| Worst 10 s, of what could be carried | 78.2%, 81.0% | 76.9%, 78.0% | 86.2%, 87.4% |
| Points that others lose | 0.3, 0.5 | 0.8, 0.7 | 2.1, 2.5 |

So goodput is 7% higher, and no steadier: the aim of 90% is still missed. In `surge` the flag evens out service, since Cape Town's clients were among the worst served. In `surge-3x` it does
the reverse: on seed 33 they went from about 9% of their offers to 31%, and Johannesburg's from 9% to 4%. Of the round trips sent there, 1 to 2 points more are Unproved.

## Goodput against offered load

`bench/surge.py surge-3x --seed 33 --factor F`, with the same relays each time.

| Offered, over the bare capacity (`F`) | 1 (1.333) | 2 (2.667) | 3 (4) | 5 (6.667) |
|---|---|---|---|---|
| Proved a second | 1,646 | 1,749 | 1,766 | 1,800 |
| Worst 10 s, of the best | 83.8% | 90.8% | 88.8% | 84.3% |

## Slowing down

The judge's capacity counts every relay alike and never idle, but six queues must fit in 6.5 ms for most of the story, and Durban's relays suit few clients. What could
still be won was the packets of finding circuits: a shed client spends about fifty, and tries took a sixth of the relays' packets for half a minute after the onset. So a full
relay was made to name a gap between round trips in each backward cell, and clients kept their circuits. It was built, and then [taken out](#why-it-was-taken-out); "kept" below is within that design.

Tuning again used a throwaway harness of real cores, relays, planner and surveyors on virtual time. With pacing off it gave 1,818 and 1,700 a second on seeds 7 and 8, where real
runs gave 1,803 and 1,677. Each row is a mean over seeds 1 to 8 of `surge-3x`, unless it names seeds. One seed's ratio moves by three points from run to run, so a point in the mean says little.

| Option | A second | Worst 10 s, of the best | Unproved, of those sent | |
|---|---|---|---|---|
| Shedding alone | 1,730 | 85.5% | 8.0% | |
| A gap that follows the load, and jumps towards an equal share of all open circuits | 1,803 | 79.3% | 7.0% | Most open circuits are idle, so it overshot at the onset |
| Admit until the gap is 1.6 s, and let claims wait longer (seeds 1 and 8) | 1,846, 1,692 | 63%, 59% | 9%, 11% | Twice as many clients are served, but a death costs by the circuit |
| Count only senders; admit only under a gap of 0.15 s; one probe of a silent circuit; a long wait in an old crowd | 1,908 | 84.9% | 6.5% | Kept |
| Twice the gain, and nobody moves on in an old crowd | 1,971 | 87.1% | 6.3% | Kept |
| Tolerant circuits held at a wait of 1.2 ms, not 1.6 | 1,987 | 85.7% | 5.4% | Kept |
| That, with the usual checks and pings of a silent circuit | 1,956 | 81.5% | 6.0% | |
| No long wait; a lull at the first miss | 1,838; 1,914 | 85.3%; 85.1% | 7.1%; 6.3% | Each against the row of 1,971 |
| Hold ordinary circuits at 0.75 ms, not 0.6; or large relays hotter | 1,808; 1,958 | 83.7%; 83.8% | 8.0%; 6.1% | Each fourth miss costs a circuit |
| Leave out routes with under 4 ms of slack; say "full" while pacing; send a query on the probe | 1,932; 1,991; no change | No change | | Not kept |

Pacing alone took `surge` from 87% of its offers to 78% in the worst ten seconds (seed 8), since shedding was also what moved clients to relays with room. So in a crowd's first 30 s a
client who is held back moves on, and may queue offers for up to 8 s. That restored it: 85.5% against 84.9% on four seeds. The two worlds are told apart only by the crowd's age. `surge-3x`
is crowded from its warm-up, so a story that went from calm straight to three times the capacity would gain less in its first 30 s; that was not measured. With half the clients not slowing, as
in an upgrade, seeds 1 to 4 gave 1,832 to 2,013 a second.

A client that caps her own growth was not built: at one round trip a second she cannot tell the surge from chance before her first send, and that send is what overloads the relays. About 1,800
round trips are still Unproved in the onset's first second.

### On seeds that were not tuned on

`bench/surge.py` for 60 s on 8 cores, one run each, with 0.2.0 and then with pacing. The second build also had the changes for circuits with little slack.

| `surge-3x`, seed | 41 | 42 | 43 | 44 | 45 | 46 |
|---|---|---|---|---|---|---|
| Proved a second | 1,661, 1,881 | 1,762, 2,018 | 1,703, 1,916 | 1,634, 1,877 | 1,762, 2,014 | 1,774, 1,991 |
| Worst 10 s | 1,581, 1,714 | 1,587, 1,729 | 1,613, 1,831 | 1,561, 1,734 | 1,686, 1,833 | 1,637, 1,856 |
| Best 10 s | 1,768, 2,064 | 2,066, 2,338 | 1,792, 2,114 | 1,712, 2,082 | 1,888, 2,204 | 1,837, 2,158 |
| Worst, of the best | 89.4%, 83.0% | 76.8%, 74.0% | 90.0%, 86.6% | 91.2%, 83.3% | 89.3%, 83.1% | 89.1%, 86.0% |
| Capacity left after the death | 93.2% | 90.8% | 92.4% | 93.7% | 93.3% | 94.5% |
| Unproved, of those sent | 6.7%, 5.7% | 6.0%, 4.7% | 5.9%, 4.7% | 6.3%, 5.1% | 6.0%, 5.1% | 6.8%, 4.2% |

| `surge --scale 0.5`, seed | 41 | 42 | 43 |
|---|---|---|---|
| Worst 10 s, of what could be carried | 78.2%, 81.5% | 79.3%, 77.8% | 78.7%, 80.2% |
| Points that others lose | 2.3, 0.1 | None, none | None, 0.4 |

On seed 41, `--factor` 1.333, 2.667, 4 and 6.667 proved 1,650, 1,865, 1,881 and 1,907 a second.

### What limited it

Goodput is 14% higher and the worst ten seconds 11%, but the best are 17% higher, so **the ratio fell**, from 88% to 83%. Shedding's ratio was flattered: the onset's tries held goodput down until about when the
relay died, and ebbed afterwards. With the relays used well by 20 s, the death shows in full.

| The death's cost, on virtual time | Of goodput |
|---|---|
| The largest relay's packets | 6% to 12% |
| A quarter to a third of the circuits pass through it, and the first 3 s go on their lost round trips, queries and last claims | About 3% of a window |
| With fewer circuits, more clients are trying for one, and the rest leave a little room unused | About 3% |

So a design that keeps every relay at its limit cannot meet 90% on a seed whose largest relay sends a tenth of the packets, and the other two costs take most of the remaining seeds below it. Meeting it would take
a lower peak, which would serve nobody.

### Why it was taken out

An ordinary `fenwater` at scale 1 has a few full relays, such as the only volunteer in Nairobi. They paced for good, and their clients' offers queued. Seed 11, one run each:

| | Proved and saved | Offers that waited over 3 ms | Reply overhead, p99 |
|---|---|---|---|
| Pacing | 714,486 and 715,506 | 1.2% | 85 and 39 ms |
| Pacing that begins a tenth past the aim, and brief trials for tight clients | 716,528 | 1.3% | 28 ms |
| **Shedding**, and those brief trials | 716,221 | 0.8% | 5.2 ms |

So pacing wins a seventh at three times the capacity, is less steady there, and on any other day only delays. It is in the history before "Shed circuits again, and do not slow them".

With shedding, the death is not the only dip. Taking it out of `surge-3x` left worst windows of 83%, 77%, 87% and 80% of the best on seeds 421 to 424, presumably from the onset. Pacing was not run without the death. With it, 0.2.0 gave
1,558, 1,562 and 1,575 a second and 88%, 87% and 89% on the first three, and the next release 1,616, 1,573 and 1,648 with 87%, 81% and 90%.

## After the standby and the stages

With real processes, `surge` at scale 0.5 fell from 79% of the story's offers in 0.3.0 to 62% in 0.4.0 (seed 21). The simulator gave 67%, and showed why. Time-outs had gone from 300 ms to an RTT and
15 ms, so at the onset every round trip in a queue was asked after, and relays were sent two and a half times their capacity. And plans kept to the routes with the most slack until their relays were quite full.

| Simulated, seed 21, one run each | Points | |
|---|---|---|
| A relay's fullness counts in a circuit's risk | +5 | Kept |
| A busy client's saved notice rides on a reply | +4 | Kept |
| Shed at 20 packets of excess, not 32; at 12 | +3; +1 | The first. At 40 a real run did as well |
| Every time-out 105 to 135 ms longer | +2 to +6 | No: it slows the recovery from every loss |
| No time-out under 130 ms | +2 to +3, and 2 in a real run | No, for the same reason |
| Longer time-outs only on crowded routes | None | The harm is done at the onset, before any route is crowded |
| Pass the shed cell on; shed fewer circuits; catch up more slowly; admit up to 0.7 or 0.9 ms | None, or a loss | |
| Wait twice as long after a refusal, and keep the plan | -26 | Clients came back in waves |

| Real processes, 8 cores | Seed 21 | Seed 22 | Seed 23 |
|---|---|---|---|
| `surge --scale 0.5`: 0.3.0, then these changes | 79%, 66% | 76%, 70% | 83%, 74% |
| `surge-3x`, a second | 1,627, 2,950 | 1,649, 2,698 | |

The simulator gives these changes 79% and 80% on the first two seeds. So `surge` is **still short of 0.3.0**, and the cause of the gap between simulated and real runs is not known. It is not the client's
allowance, the threshold for shedding or the time-outs: with all three eased, a real run gave 66%. The changes ran in the development profile and 0.3.0 as released, and the Earth was several times
as often late under them.

Release builds did no better on 8 cores: 66% and 75% on seeds 7031 and 7032, against 84% and 87%. But on 32 cores seed 7031 gave 84.6%, against 88.5%. So most of that gap needs a machine that is short of cores,
and four points do not. Those go at the onset, which takes about 15 s to reach its full rate, and after the relay's death. The two programs' worlds also differ in their landmarks, which 0.3.0 may use as entries.

## The shed had the rest shed

**Problem.** `surge` proved less than in 0.3.0. With real processes on 8 cores, at scale 0.5 on seed 7031, it was 84.0% against 87.7%. Landmarks as entries are no part of that: the world has none within 3,500 km of the story,
and every one of 0.3.0's commonest routes ran through three of the story's volunteers. By `bench/offers.py`, half of the gap was `Busy` in the first ten seconds.

**Cause.** At the onset a third of the circuits had to go, and all 1,550 were shed. In that second the story sent 2,000 messages, and beside them 5,900 probes, 1,500 queries, 1,400 runs of claims, 800 builds and 600 dials.
A shed cell is dropped, so its client asked after it, probed, turned to a standby that had been admitted while idle, and rebuilt at once. Each of those cells had somebody else shed. The relays then stood at 2%, and refilled over 15 s.

Simulated figures are the story's share in a world of 40 s, with the onset at 5 s and the death at 25 s. **One run moves by up to two points**, so small differences mean nothing.

| Step | Seed 7031 | Mean of 7031, 21 and 7032 | |
|---|---|---|---|
| Before | 76.1% | | |
| A shed client sends nothing for 1.5 s, and a backlog on a crowded route leaves slowly | 81.1% | | Kept |
| She gives up her standby too | 85.9% | | Kept. Alone it gave 79.5% |
| Claims became [quick](claims.md), and notices stopped waiting | 81.0% | 81.5% | For another aim |
| A relay's risk goes by the square of its fullness, and not the tenth power | 84.0% | 84.2% | Kept: Durban's relays take a share before the others are full |
| A long run's notice waits for a reply again | 86.3% | 86.0% | Kept, but only where the client asks: otherwise receipts took 770 ms at p99 |
| Every client gathers claims for long | 87.4% | 88.3% | No: it shows what quick claims cost |
| Instead, a nearly full relay tells its circuits | 87.1% | 85.8% | Kept, although the simulator shows no gain. With the notice, real runs went from 84.1% to 85.4% |

The square left `fenwater` as it was on two seeds, and cost it 0.1 to 0.4 points on a third, all `Busy`. In `fenwater-internet` it was within the noise on three.

| Did not help | |
|---|---|
| Admitting up to 0.7 ms, with quicker tries | One or two points in the simulator. With real processes none, and nearly three times the Unproved. `surge-3x` fell from 12.6% to 11.4% |
| Drawing by a steeper function of room; a risk that starts at 30% to 60% of full | Nothing, or a point less |
| Shedding later, or crediting more for each circuit shed | One or two points less |
| A wait after any failure on a crowded route; longer gathering for one who sped up | Under a point |

**What is left** is the steady state. About a quarter of a full relay's packets are not payload: claims and notices, and the queries, plans and probes of some fifty circuits a second that are shed or stopped.

With real processes on seed 7031, 85.4% is **still short** of 0.3.0's 87.7%, although the worst ten seconds went from 63% of what could be carried to 81%, against 0.3.0's 80%. Quick claims, and both messages that softened them, were [then taken out](claims.md#why-it-was-taken-out). On two new seeds and 32 cores the story then proved 92.5% and 95.6%, against 0.3.0's 90.0% and 85.7%.
The 85.4% was before notices waited only on request. One after it
had 84.6% against 85.4% over the story's first 68 s, and then lost its cores to a compiler. In the simulator `surge-3x` went from 13.0% to 12.2% (scale 0.5, seed 14).

### What each part is worth

Each is removed alone, on seeds 7031 and 21, where the whole gave 86.3% and 85.7% in a run that was probably lucky: two builds either side gave 84.0% and 83.3%, and 87.1% and 83.1%.

| Removed | 7031 | 21 |
|---|---|---|
| One refusal marks the whole plan as crowded | 82.7% | 81.6% |
| The least wait between tries in a crowd | 82.8% | 82.1% |
| Quiet after being shed | 83.9% | 81.8% |
| Giving up the standby | 84.0% | 83.2% |
| Slow catching up on a crowded route | 85.1% | 82.4% |
| Passing a plan's first route over at random | 84.6% | 83.0% |
| Tolerant circuits | 86.5% | 82.1% |
| Avoiding a full relay for 3 s | 86.6% | 82.6% |
| Holding room for circuits too new to show | 85.2% | 84.4% |
| Weights for kinds of failure, in the debt | 86.9% | 83.1% |
| Lifting the allowance when a relay is full | 85.8% | 84.3% |
| Taking late probes on a crowded route for the crowd's | 86.1% | 84.1% |

The first six cost something on both seeds. The last four are within the noise here, and are the ones to try deleting. On a later build, over three seeds, the weights gave 85.6% without and 85.8% with, and the last row 86.1% and 85.8%. None was deleted, since each also acts in `surge-3x` or after a death, where it was not measured.
