# Searching over stages

**Problem.** On measured pings with last miles, one RTT for the whole circuit lets a fifth of never-once load prove, and [stages](../docs/proof.md) a third.
The planner had to find that third. The guess was that it lay in rare fast links that nobody measures.

The figures are from `planning -- shares` at scale 1, with 3,000 or 4,000 clients counted equally. It sets each client's plans beside the best circuit over
the true links, with queues empty and jitter as a share of late round trips.

## Which links matter

A planner who knew every link was made blind in turn, on measured pings with the last miles of `fenwater-internet` and the earlier 64 sites.

| It knows | Never-once | Never-twice |
|---|---|---|
| Every link, but no landmark is steady | 21.1% | 39.0% |
| Every link | 32.5% | 39.8% |
| No link between two volunteers | 32.5% | 39.8% |
| That, and enters only at her nearest volunteers | 28.7% | 36.1% |
| Or at those within 300 km more; 1,000; 3,000 | 29.5%; 31.0%; 32.3% | 37.9%; 39.7%; 39.8% |

So the guess was wrong. Every link that matters ends at an anchor, and is surveyed already, or at the client, and she pings two or three relays on average. A
survey of 5 s planned as well as one of 60, so its schedule was left alone, and volunteers were not asked to time each other.

## The search

The old search drew entry, middle and exit in turn under one budget, with a table of times for each seating of landmarks, a ladder of preferences between the
seatings, and branch and bound when draws failed. Stages would have needed a budget for each. Drawing the middle first makes every seating the same: the way
in and the way on are then one pass over the places each, and they share a budget only if the middle ends no stage. Drawing without replacement made the branch
and bound needless: on 2,000 small networks, plans still exist exactly when brute force finds a circuit. The ladder became one number, the share at risk.

Slack is weighed by jitter since a millisecond means little to a mobile link and is ample between two landmarks. Only the first 3 ms are weighed. Otherwise a mobile
client would want 120 ms before she gave up a landmark.

| Tried | Effect on `fenwater-internet` | Kept |
|---|---|---|
| The search as first written | 32.4% of 32.9%; never-twice 35.7% of 39.0% | |
| No gambles on links between volunteers | Nothing at scales 1 and 0.1. With 60 relays it loses 0.7, and with 180 and no landmark 0.6. | Gambles stay in small networks, but no longer on her first link, which she can ping. A quarter fewer circuits are built. |
| Skip areas within a tenth of their distance of one that is pinged; a fifth | 2.4 pings for 3.4, and the same share; 1.8, and 0.1 less | A tenth |
| Never take a lone volunteer's slow links for its own delay, and want eight slow areas before blaming her last mile | Never-twice +3.2, +0.9 and +0.2 on three worlds | Yes. A lone relay that does add delay now shows only in its links, and 3% more circuits are built. |
| Name other bureaus by the same search, in place of a cautious guess at a direct circuit | Following the three names gives 49.3%, where the best of all 15 gives 52.3% | Yes |

## What it costs

The first run with real processes at full scale proved nothing more than before: 20,000 refused clients kept asking, the planners had 1.6 cores, and most offers were refused
for want of one. The guess had been that 60 CPU-s for all plans would do, as it does where most requests get a plan and never come back.

| All 30,000 first answers of `fenwater-internet`, without link-time optimisation | CPU-s |
|---|---|
| The search as first written, naming other bureaus in every refusal | 77, on a busy machine |
| Fewer passes over the table of places in a refusal, and no detour worked out to a landmark that the nearest border already rules out | 41, likewise |
| Passes by way of the 24 best places only; twelve landmarks a class; refusals kept for 30 s; bureaus only for those who can move, and ten others a second | 16, on quiet cores |

The last row lost about half a point on seed 21, which is about what one run varies by. Weighing 64, 12 and 6 landmarks gave 33.8%, 34.3% and 33.6%.

## Who waits

In the simulator at scale 0.5, the reply overhead was 130 ms at p99 with no cell lost. Tiny relays were not the cause, since a relay's size now counts in its risk. Most held offers
belonged to a few never-twice clients on Wi-Fi or mobile links, whose legs were late a third of the time, and who were stopped every few round trips.

| Least weighed slack offered: never-once, never-twice | Never-once | Never-twice | Overhead at p99: all, with no cell lost |
|---|---|---|---|
| 0, 0 | 30.7% | 29.3% | 218 ms, 14 ms |
| 0.4, 0.65 ms | 30.2% | 29.0% | 80 ms, 11 ms |
| 0.65, 1.2 ms | 29.7% | 28.4% | 54 ms, 10 ms |

Those are single runs at scale 0.2. Never-twice got 0.65 ms and never-once none, since its count fades. On near-perfect links that costs never-twice about two points.
`Busy` was from 0.2% to 0.6% of offers. In the worst run most of it was in west Africa, where the only entry could send 149 packets a second and was truly full.

## The crowd

A client that saves promptly spends a cell each way on every few claims, which doubled the packets of `surge`. These are simulated, on seed 421, with the story's last 24 or 30 s.

| | The story's share | Its worst 10 s, of what the relays could carry |
|---|---|---|
| At first | 56% | 43% |
| Claims gather for 2 s on a crowded route | 72% | 61% |
| And no standby there | 70%, in a shorter run | 57% |
| And a full relay counts as two tries and not three, with at least 2 s before the next | 80% | 76% |

A route is crowded when a relay is at 70% of the load that it admits. Counting any queue of 0.1 ms gave the same share in `surge` (80% against 79%), and doubled the wait to be saved at p99 in
plain `fenwater`.

With claims that always gathered for 2 s, real processes had proved 90%. What is left is churn: 140 circuits a second are still replaced. The price is paid only in a crowd, where a receipt
takes 2.5 s to be saved at p99, and held offers wait up to 8 s.

## Never-twice

Stages cannot help it: its two legs were always timed alone. What limits it is her last mile, which counts in full against the distance to the next border, and
whether a volunteer is near her. The same clients reach 54% with no last mile, and 39% with. Its gains are from reading slow links rightly (above), and any bureau (78%), since
a bureau on another continent leaves either leg ample room.

## The sites

`planning -- sites --keep 12 --clients 2500` ran on six `fenwater-internet` worlds, three of `fenwater`, and one each of the pinged and the stretched, on seeds 1 to 17. It
moved 31 sites. The earlier list had been fitted to near-straight links, where any city in the right direction does. On measured pings a city needs fast routes, so
Kinshasa, Tromsø and Porto gave way to Amsterdam, Hong Kong and Istanbul.

| Never-once, on seeds that it had not seen | Earlier sites | These |
|---|---|---|
| `fenwater-internet`, 21 and 22 | 31.8%, 32.5% | 34.8%, 35.7% |
| `fenwater`, 23 | 87.7% | 88.0% |

Four of the moves were then undone, which by the search's own count gives up under 0.2 points. Anchors witness each other's places, and without Punta Arenas, Harare, Port Louis and
Perth, of 536 moves each of 500, 700, 1,000 and 2,000 km, 30, 10, 3 and 1 went unseen. Now 24, 5, 1 and none do, where the earlier list had 22, 5, 1 and none.

A seed changes the relays and the clients, but all pinged worlds share one set of pings. So the list is fitted to those routes, and on another Internet it would gain
less. No host was checked for any city.
