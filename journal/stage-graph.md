# The graph of provable stages

## The problem

On measured delays, seven offers in ten were refused. A circuit had three relays, and so two landmarks at most. The planner had one piece of code for each of the four ways to seat them,
and six relays would have made dozens.

## The search

Stages are judged apart, so a path is as good as its tightest stage. The planner goes backwards from the bureau, one relay at a time, and keeps a landmark in a layer only if it does better there than with fewer relays.
For any one slack, each landmark then lies in one layer. So a random walk down the layers never meets a landmark twice, and can take every shortest path.

Options that I weighed and did not build:

- **Keep each bureau's search, and repair it.** Timings change hundreds of links a second, and requests fall on thousands of pairs of a region set and a bureau. Few searches would be used twice.
  So only the limits are kept, and times are read from the map.
- **Search forwards from her.** That serves all bureaus at once, but scouting tries several guesses at her first links, and each would need its own search.
- **Two volunteers before the first landmark of a long circuit.** Nobody has timed the link between them. The judge's ceiling allows it, which is part of the gap below.

A later stage may pass one volunteer. Every anchor times every area, so both of its links are known, and two links can beat one on real routes. I did not measure that gain by itself.

The way to a region set is the least of the ways to its countries. So the borders are searched by country, and a set has only a table of two bytes for each pair of sites.
`planning costs` from cold, with a development build on a busy machine:

| | Requests | Searches of the borders | CPU | Median | p99 |
|---|---|---|---|---|---|
| `fenwater-unthrottled`: about 200 sets, 64 landmarks, 15 bureaus | 30,000 | 45,560 | 12.6 s | 0.31 ms | 2.7 ms |
| 5,355 sets of 40 countries, 128 landmarks, 100 bureaus | 10,000 | 104,895 | 19.9 s | 1.0 ms | 16 ms |

One relay's join, death or move costs 3 to 4 µs. In the simulator at scale 1, a plan rose from 0.69 to 1.0 ms, and a refusal from 0.90 to 0.97.

## Tight long circuits

At first a long circuit was offered with any slack, as a short one is. On `fenwater` those lost 11% of their round trips. They now need 0.9 ms. Scale 0.3, seed 7:

| | `fenwater-unthrottled`: % of offers | % of those sent | `fenwater`: % of offers | % of those sent |
|---|---|---|---|---|
| Three relays | 27.9 | 97.9 | 79.3 | 98.5 |
| Up to six | 31.2 | 97.6 | 81.7 | 98.3 |
| With that floor, and the two changes to pings below | 30.7 | 98.1 | 80.9 | 98.8 |

## Pings

Survey packets had risen from 1.7 to 4.1 a round trip, and the anchors' timers were suspected. They send only about 300 packets a second. The cause was refused clients:

- After each long refusal she pinged three relays to see whether she had moved. She has moved only if all three changed, so she now asks one first.
- A refusal that blamed her connection dropped all her pings, and she scouted afresh. A trace showed that this explained most of the later scouting. The same one ping now checks that too.

Together they took scale 1 from 4.41 to 2.37. About half a packet of that is because more round trips are sent. It is still more than 0.6.0 needed: 5.3 and 4.3 at scale 0.1, against 4.3 and 3.6.

## Results

`alibi lab sim` on `fenwater-unthrottled` at scale 1 and half load, for 8 s, on seed 41, which nothing was tuned on. One run each, and none had a false proof. Figures are percentages.

| | Of offers | Ceiling | Never-once | Never-twice | Of those sent |
|---|---|---|---|---|---|
| Three relays, to the named bureau | 27.9 | 30.4 | 30.5 | 24.2 | 96.6 |
| Up to six | 31.9 | 34.5 | 35.3 | 24.9 | 97.0 |
| Up to six, with 128 landmarks | 37.5 | 42.0 | 37.8 | 42.6 | 97.3 |
| That, with five **assumed** fast links | 43.3 | 47.7 | 45.5 | 42.3 | 97.5 |
| Up to six, with 64 landmarks, to **any** bureau | 57.2 | 62.6 | 49.1 | 93.5 | 97.4 |

The five are Lisbon to João Pessoa to Luanda at a stretch of 1.2, and Luanda to Cape Town and Johannesburg to Nairobi to Pune at 1.6, with two more landmarks for them.
I had hoped for 34% to the named bureau, 60% to any, and 98% of those sent. Most Unproved round trips are on tight circuits of three relays over Wi-Fi and mobile links.
A floor for those would refuse reporters who now prove most of what they send, so they have none.

At scale 0.1, seeds 42 and 43 prove 22.4% and 28.1%, where 0.6.0 proves 22.3% and 26.8%. `fenwater` at scale 0.3, seed 41, rose from 78.6% to 80.4%.

[Real processes at scale 1](earlier-figures.md#the-share-that-proves-on-measured-pings) later agreed with the simulator to within two points, on seeds 9683 and 9684. They reach 98% of those sent, and still miss 34% and 60%.
Never-twice proved 25.8% and 26.6% to the named bureau, against 23.8% and 23.9% with 0.6.0. To any bureau it proved 95.4%, against 86.1%, while never-once rose only from 48.7% to 49.6%.

On real processes, 150 clients who need long circuits ran among hostile relays, hijacks and paused landmarks. They proved 3,295 round trips on four relays, 1,898 on five and 677 on six. None of the 77 that were detoured was Proved.

## Roomier routes for files, not kept

Commit a4b44004 has a file take the routes with the most slack. At first it seemed to do nothing, because the client reuses the plan of its last message.
With 29 ms of slack in place of 11, an upload over Wi-Fi took 9.6 to 11.7 s, against 18 s on an earlier build and an aim of 7.5. Those are single runs on a busy machine, and what holds the rest back is not known.
