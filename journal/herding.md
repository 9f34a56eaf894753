# Herding

In `surge`, a tenth of the clients go to four times their rate, and can prove only through a few dozen relays. The
largest then dies, and the story asks for 70% of what the rest can send. A client in Johannesburg has about 6.5 ms of
slack.

## The first comparison

Seed 11, which was not tuned on. Each cell is the story's Proved share, and then its worst ten seconds.

| `herding` | Rehearsed, scale 1 | Real, scale 0.25 | Real, and three relays half congested |
|---|---|---|---|
| `fastest` | 7.7%, 5.6% | 22%, 11% | |
| `queues` | 94.3%, 86.6% | 35%, 26% | |
| `spare` | 99.3%, 96.2% | 72%, 62% | 56%, 44% |
| `combined` | 99.2%, 95.6% | 71%, 58% | 55%, 43% |

Real runs had 60 scored seconds on 8 virtual cores, and one in twenty of the other clients, so that the machine was not
the limit. Those clients lost at most 0.6 points under `spare` or `combined`. Each figure is one run.

Admission is what matters. Measured queues reach a planner a second or more late, and by then every circuit through the
relay has stopped; without admission the retries keep it full. `spare` and `combined` are level. The guess that measured
queues would win when capacity is not what a relay thinks was wrong, at least for congestion. `combined` is the default
because `spare` takes a busy relay's word for its queue, so a relay could hide added delay by claiming to be busy.

At scale 0.25 the story's relays send about 1,400 packets a second each, and must stop at 55% to keep queues short. With
relays nearer their full-scale size (`--scale 0.12 --load 2.1`), `combined` proved 85%, and 75% in the worst ten
seconds. The aim of 80% in every ten seconds was met only in rehearsal.

At three times the relays' capacity, goodput over ten seconds stayed between 4,328 and 4,580 a second in rehearsal, and
between 1,349 and 1,695 with real processes (80% of its best, with 12% of the capacity lost when the largest died). Later
runs with smaller relays did collapse: [shedding.md](shedding.md) has the causes and the cure.

## What failed on the way

The rehearsal said 96% while real processes gave 35% to 55%, on differing small worlds. Each of these was a cause:

| Symptom | Cause | Change |
|---|---|---|
| 19% proved in the first real run | Admission up to a fixed 80%, where a small relay queues for milliseconds; and blame for those queues made every relay a suspect | Admit by the wait that load causes; a crowd excuses a failure |
| Every relay carried the same load, whatever its size | Weights were capped at 1,000 packets a second, and a client chose evenly among five disjoint circuits | A cap of 4,000; the client favours the first draw |
| Refusals for a slow last mile | One ping taken in a queue was kept for ever | Such pings are forgotten at a refusal, and none is sent into a crowd |
| 58% of offers that had waited went Unproved, against 15% of others | They left in one burst on the new circuit | They are paced |
| The median RTT rose from 17 to 54 ms at the onset, and one circuit was shed | Shedding went by a half-second average | It goes by a modelled queue, and starts within tens of milliseconds |
| Relays refused circuits while about 40% of packets were payload | Retries, with up to eight probes each, and room reserved for circuits that the next hop had refused | One probe in a crowd; room is held only for circuits that are still open |

Pacing alone changed nothing that could be seen (47%, then 40% on a busier machine). The last two rows took the same
world to 73%. The rehearsal holds no offers back and sends no control cells, so it flatters every design; use it to rank
them and not to forecast.

## Hostile ends

With half the relays hostile, 17.2% of circuits had a hostile entry and exit, where the judge predicted 3.8% (`hostile`, scale
0.05, seed 7). The guess was that spoilers were steering clients. They were not. The prediction draws from all eligible capacity,
and at that scale the landmarks have 9.6 million packets a second to the volunteers' 4.3, yet plans keep them off the ends (2.6% of
ends). Hostile relays had 53.7% of the volunteers' capacity, which predicts 28.8%.

| Kind of relay | Of the volunteers | Of circuits' volunteer ends |
|---|---|---|
| Honest | 50% | 57% |
| Claims 10 to 1,000 times its capacity | 5% | 6.2% |
| Claims a far place; a near one | 10%; 5% | 0; 2.5% |
| Adds delay | 5% | 2.1% |
| Sneaks or twins | 10% | 10.4% |
| Spoils circuits | 15% | 22%, since each of its circuits is soon replaced and counted again |

Seed 21 gave 15.8% against 31.8% by the volunteers' capacity. With a tenth hostile (`fenwater`, scale 0.2, seed 21) it was 0.72% against 0.84%.

The prediction now draws from volunteers alone, since the same gap was later taken for a fault again (13.3% against 1.2%, on seed 9701; the volunteers' capacity
gives 26%, and first circuits were as often hostile as later ones). To see whether spoiling steers clients, three relays in ten were made to delay every circuit on which the next relay was
not theirs, and the same relays were then made harmless (`fenwater` 0.05, simulated):

| Hostile at both ends: harmless, steering | Seed 31 | Seed 32 | Seed 33 |
|---|---|---|---|
| Of circuits | 10.3%, 12.0% | 9.3%, 10.6% | 4.0%, 4.8% |
| Of round trips | 11.2%, 10.2% | 7.4%, 4.3% | 3.6%, 1.2% |
| Of clients, ever in 90 s | 11.9%, 16.6% | 9.3%, 14.0% | 4.4%, 6.8% |

So steering wins no traffic, but it makes clients build more circuits, and half as many again are seen at least once.

Reading the chooser did show one gap, which no lab relay uses: an entry could say that the next hop was full until the client
came back with one of its friends, and never be held to account. A circuit that finds no room now counts against its entry too.
