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
| No gambles on links between volunteers | Nothing at scales 1 and 0.1. With 60 relays it loses 0.7, and with 180 and no landmark 0.6. | Gambles stay, but no longer on her first link, which she can ping. A quarter fewer circuits are built. |
| Skip areas within a tenth of their distance of one that is pinged; a fifth | 2.4 pings for 3.4, and the same share; 1.8, and 0.1 less | A tenth |
| Never take a lone volunteer's slow links for its own delay, and want eight slow areas before blaming her last mile | Never-twice +3.2, +0.9 and +0.2 on three worlds | Yes. A lone relay that does add delay now shows only in its links, and 3% more circuits are built. |
| Name other bureaus by the same search, in place of a cautious guess at a direct circuit | Following the three names gives 49.3%, where the best of all 15 gives 52.3%. It nearly doubles the cost of a refusal. | Yes |

## Never-twice

Stages cannot help it: its two legs were always timed alone. What limits it is her last mile, which counts in full against the distance to the next border, and
whether a volunteer is near her. The same clients reach 54% with no last mile, and 39% with. Its gains are the fourth row above, and any bureau (78%), since
a bureau on another continent leaves either leg ample room.

## The sites

`planning -- sites --keep 12 --clients 2500` ran on six `fenwater-internet` worlds, three of `fenwater`, and one each of the pinged and the stretched, on seeds 1 to 17. It
moved 31 sites. The earlier list had been fitted to near-straight links, where any city in the right direction does. On measured pings a city needs fast routes, so
Kinshasa, Tromsø and Porto gave way to Amsterdam, Hong Kong and Istanbul.

| Never-once, on seeds that it had not seen | Earlier sites | These |
|---|---|---|
| `fenwater-internet`, 21 and 22 | 31.8%, 32.5% | 34.8%, 35.7% |
| `fenwater`, 23 | 87.7% | 88.0% |

A seed changes the relays and the clients, but all pinged worlds share one set of pings. So the list is fitted to those routes, and on another Internet it would gain
less. No host was checked for any city.
