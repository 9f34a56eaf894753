# Planning with no position

## The problem

The planner searched from the client's disc: her legs to the landmarks, her own entry leg's limit, and each link that she had not pinged. The new rule
has no disc, and her town may be missing or wrong. It also refused on guesses. From Dar es Salaam, a circuit of 161 ms under a limit of 171 was "62 ms too slow".

## The search

Every limit now depends on anchors and the policy alone, so the tables are shared by all clients and no search of the borders starts from her.
The limits on outer legs, their raising, and the second crossing of each outer link all went. Never-twice is one more cap on the first and last stages of a pair of landmarks.

Each pair takes a search of every country, so only 8 first landmarks and the 3 quickest to the bureau are weighed. The first are ranked by their gap from the
bureau's own country, which no last stage can exclude. I guessed that these caps cost the 2 points of never-twice that `fenwater` refused though they could prove.
With 16 first landmarks nothing changed. Those circuits all end by Barcelona, the best last landmark for Paris, and would prove only about three times in four.

## Finding her

Options:

- **Take the relay with the fastest ping for her place.** Not built. A remote client has no near relay, and her whole distance would pass for a last mile.
- **Fit a place and a last mile to all her pings.** Chosen. Each ping is her last mile, a fast link of that length, and an exponential excess. Her town gets a bonus.

The share of the load that plans prove, by `planning shares --scale 0.1 --clients 1500`, seed 7. Runs differ by about 0.2 points.

| Change, each on top of the last | `fenwater-internet`: right town | none | wrong | `fenwater`: right | none | wrong |
|---|---|---|---|---|---|---|
| The most that any planner could | 26.2 | 26.2 | 26.2 | 80.5 | 80.5 | 80.5 |
| The first fit, with a mesh of scouts | 26.1 | 24.2 | 23.3 | 80.1 | 79.0 | 77.2 |
| Scout on while the slack is less than the fit's doubt, and do not count those pings against the search for a fast link | 26.1 | 25.0 | 23.7 | 79.9 | 79.9 | 76.8 |
| Scout when her town leaves over 35 ms unexplained; the tool also gave a guessed plan one try, as clients do | 26.1 | 24.9 | 23.7 | 80.1 | 80.0 | 78.2 |
| Only a ping under 10 ms bears out a town | 26.1 | 24.9 | 24.0 | 79.8 | 79.4 | 78.7 |
| The town's bonus cut from 6 + 1 a ping to 5 + 0.4 | 26.0 | 25.0 | 24.5 | 80.1 | 79.8 | 78.7 |

With the right town she pings 7.8 relays on measured delays and 0.6 on clean ones. With none it is 18 and 14.

What went wrong on the way:

- An exponential prior on the last mile moved a client with a 200 ms link to the far side of the world, and told her that there was no way around. The prior now has a heavy tail.
- One or two slow pings fit anywhere, and a "safe" plan from that place sent Lisbon's traffic by São Paulo. A fit needs four areas to overrule a town, unless a ping is too fast for it.
- With no town, 19% of never-once clients were told that their own connection was slow, against 5% with the right one. Pings cannot tell that from distance, so `FarFromRelays` says both.

## No refusal on a guess

The planner asked for pings only where a link as fast as the best 3% of those surveyed would do. In a network whose only long links are slow, that is nowhere,
so she was refused with no ping at all, by the slow side of those links. Now she first pings up to 12 of the places that straight fibre would reach in time.

## A new bureau

Her first try with `--bureau any` was refused although the refusal named the new bureau. Contacts with a new volunteer need a second exchange, for their proof, so they
came one round trip after the refusal. She now holds such a refusal back for up to 3 s.

## Noticing a journey

Her pings are the least that she has seen, so after a journey the old ones would promise fast links for ever. Dropping them after any late circuit would let a
hostile relay make her scout, and so show her address to more relays. Instead she pings her three nearest relays again, which have seen her already.

With every client of `fenwater` (scale 0.02) sent to another's place at 5 s, 56% of the load proved from then on, against 58% when they started there with the right towns.

## Beside 0.6.0

The share of offers Proved and saved, by `alibi lab sim` on worlds that 0.6.0 wrote, with three relays and 64 landmarks. One run each, and none had a false proof.
These are at scale 1, seed 7, for 8 s, with `--load 0.5` for `fenwater-internet` and 0.25 for `fenwater`.

| | All | Never-once | Never-twice | Both |
|---|---|---|---|---|
| `fenwater-internet`, 0.6.0 | 29.8 | 34.2 | 20.9 | 2.0 |
| `own` | 29.8 | 33.3 | 23.3 | 2.9 |
| `echo` | 29.2 | 32.8 | 22.6 | 2.7 |
| `fenwater`, 0.6.0 | 80.6 | 87.0 | 64.7 | 47.9 |
| `own` | 80.3 | 85.0 | 69.2 | 54.6 |
| `echo` | 79.6 | 84.4 | 68.1 | 53.4 |

A small network loses more. `fenwater-internet` at scale 0.1, under `own`:

| Seed | 0.6.0 | Now | Never-once's share, and its ceiling, fell by |
|---|---|---|---|
| 7 | 25.9 | 23.0 | 4.0 and 3.4 |
| 8 | 26.0 | 23.9 | 2.9 and 1.6 |
| 9 | 21.4 | 19.4 | 3.5 and 2.5 |
| 10 | 24.4 | 20.3 | 6.2 and 6.5 |

I expected to find that loss in the planner, but most of it is in the judge's ceiling too, so it is the rule's. My guess is that her first stage now needs a volunteer on a
quick way to a landmark, which 600 relays often lack. On seed 7 she proves 21.6% with no town, and the same with another client's.
