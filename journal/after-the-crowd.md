# After the crowd

**Problem.** Once [endpoints advised a share](the-endpoint-sees-the-crowd.md), a calm day's receipts took 3.2 s at p99, where they had taken 2.0. On a host that took cores, the limit never ended.
The first seconds of a burst, or of twice the load, lost most of the rate.

**Decision.** Claims wait longer for a ride only while the advised share is under 1.1, or without advice after repeated queues. The standbys that a crowd has put off are built over 30 s.
A calm day's receipts then took 2.1 s. **The onsets, a start in one instant, and a host that takes cores are not mended.**

## Method

`after-the-crowd-variants.patch`, on `fcad5b72`, makes every variant settable. It has the earlier harness's weights for packets, and a host that stops each simulated core at random.
The simulated worlds are `peak` at scale 0.08 with only bureaus of 50 clients or more, about 1,500 clients in all, on seeds 2 to 4. Rates are in time, over a calm day's with no limit to the machine.
Each figure is one run, on seeds that were tuned on. Variants that should be alike differ by up to 0.06 at twice the load, so trust nothing smaller.

Full-size figures are one run each on seed 8101 and a quiet host, of that patch. They are not of the code that was kept, which adds the rule for repeated queues.
A first sitting was void, since its host took 5 to 10 of the 32 cores.

## Slow receipts

The guess was right. A share takes about 30 s to grow from 1 to the limit's end. All that time each client who had met a queue was in a crowd, and let her claims and their notices wait 1.2 s more.
At full size, some 20 s after the start's queue, about four endpoints in five still advised a share, and hardly any advised one under 1.1. At twice the load the simulated share stays between 0.93 and 1.1.

| Proved claims wait longer | Saved at p99 in s, over 45 s with one burst of 0.5 s | Twice the load, on a machine of 1.45 times the calm packets | On one of 1.6 times |
|---|---|---|---|
| In a crowd, or for 10 s after any queue, as before | 3.23 | 1.01, 0.83 | 1.14, 1.05, 1.07 |
| Never | 2.33 | 0.85, 0.70 | |
| Under a share of 1 | 2.69 | 0.94, 0.77 | |
| The same, and for 10 s after any queue | 3.18 | | |
| Under a share of 1.1 | | | 1.17, 1.03, 1.09 |
| **The same, with the next two changes** | 2.56, 2.54 | | 1.14, 1.02, 1.07 |
| The same, but only once that has lasted 4 s | 2.43, 2.34 | | 1.14, 1.04 |

The wait is worth a sixth of the rate in an overload, so it could not simply go. The last row gained too little for its state, and slowed the recovery from the burst.

- **Unproved claims in a full network are told within 2.03 s,** and no longer 3.2. On a calm day they are over 1% of all, and so can set the p99. Alone that took the second row from 2.28 and 2.25 s to 2.08.
- **The standbys** are in the next section.
- **Repeated queues stand in for advice.** My first form left clients of a small endpoint, which seldom has a quorum, with no longer wait at all. The twin of twice the load, which has only such endpoints, then failed its bound on holds.
  Over eight seeds the median of that p99 was 2.8 s before, 3.9 s in the first form, and 3.7 s as kept, within 1.1 to 8.0 s. So the gain of this rule is not shown.
  Counting every single queue gave 3.1 s. I judged that it would put a calm day's p99 on the edge, and did not measure that.

As kept, against `fcad5b72` with packets of equal weight: saved at p99 fell from 3.2 to 2.5 s in the world with the short burst. Twice the load gave 1.15, 1.02 and 1.14, against 1.20, 1.06 and 1.16. So it may cost 3% there.
At full size a calm day had 24,118 a second, and 2,097 ms. Its holds were 1.7 s at p99 in 15 s, against 0.6 s on another seed before. That was not traced.

## The limit's end began the next

Nobody in a crowd built a standby. So when the limit ended, all who lacked one built it within a second: 85 builds in half a second, against about 8. That made a queue, and the share was 1 again.
I had not looked for this, and saw it in a trace. It came about 30 s after a short burst, and 7 s after a long one.

Now each client waits her own time, of up to 30 s, from when she last heard a share under 1.1. With that, the worst 5 s from 30 s on had 0.96, and not 0.88. The price is that she may lack a standby for as long as before.

## A host that takes cores

The simulator shows the fifth that was refused, if each core stops for a tenth of the time, for 5 ms on average. **But no limit is far worse.**

| Stolen, and the machine in calm packets | No limit | The limit | With a floor | Refused as `Busy`, without and with |
|---|---|---|---|---|
| A tenth in 5 ms, 1.7 times | 0.11 | 0.51, 0.50 | 0.54, 0.53 | 23%, 25%; 19%, 21% |
| A tenth in 5 ms, 4 times | | 0.76, 0.74 | 0.77, 0.76 | 7%, 9%; 7%, 7% |
| A fifth in 2 ms, 2.6 times | 0.69 | 0.68, 0.67 | 0.70, 0.70 | 10%, 12%; 8%, 10% |
| Full size, a fifth in 2 ms | | 14,655, at `fcad5b72` | 16,202, with the changes above too | 23%; 12% |

So most of the loss is the stalls' own: they spoil proofs however much room there is, and a machine that has room can still tip.

The *floor* is the least that the late part of the votes has lately been. Delays that less load does not shorten raise it, and the share then grows past them.
Counting all of it cost twice the load 0.12 and 0.01, so the table's form counts only what is over 0.15. That left twice the load as it was. Raising the bar for a queue by it too lost its gain.

**The floor was not kept.** A storm that lasts raises it as well, and would slacken the limit when that is most needed. That case was not run, and its one full-size run came too late to follow up. It is the first thing to try next.

## The first seconds

At full size, with 25,000 a second before:

| | The first five seconds | Worst 5 s | Before, on seed 9437 |
|---|---|---|---|
| Twice the load | 7,135; 13,584; 19,187; 24,034; 27,743 | 18,290 | 14,269 |
| A burst, with the earlier limit below | 4,575; 8,676; 11,967; 18,540; 21,410 | 12,909 | 6,490 |

**The aim allows the loss of half a second in five, and the very first second loses 0.7 to 0.8.** Its messages leave before any answer can have shown a queue.
In a simulated burst, 1,860 round trips went Unproved in the first second and a half, where 1,000 a second prove on a calm day. They stopped 136 circuits for good, and drew 1,490 pings.
The queue was gone after 1.4 s. It came back twice in the next three, while probes, claims and new circuits took their turns.

| Worst 5 s of a burst, on two seeds | |
|---|---|
| As kept | 0.59, 0.48 |
| *An earlier limit:* one poll begins it, if it has late votes and 1.3 times the usual cells | 0.59, 0.53 |
| With 1.15 times | 0.63, 0.68 |
| With 1.3 times, and a first share of 0.9 | 0.57, 0.62 |
| Clients heed a queue that they have not met | 0.54, 0.51 |
| A bucket of 1.3 messages, and not 2 | 0.53, 0.54 |
| Recovery after 0.5 s, and not 1 | 0.55, 0.50 |
| A standing limit of 1.5 times her usual rate | 0.73, 0.61 |

None was kept. The earlier limit is within the noise here, and its full-size run had no like run beside it. At 1.15 times, chance alone would begin limits on a calm day.
Only a standing limit acts on the first second. It holds back a lone sender who speeds up, and [gained nothing at full size](the-endpoint-sees-the-crowd.md#full-size).

## A start in one instant

At full size `bench/peak.py cold --at-once` proved next to nothing for 30 s, and had 12,015 a second after 55. `after-the-crowd-start.patch` has what was tried, on `peak-cold` at scale 0.05, where about 770 a second can prove.

| In time a second | 18,000 packets a second, from 20 to 25 s and from 25 to 30 | 12,000, from 30 to 35 s and from 35 to 40 |
|---|---|---|
| As kept | 229; 401 | 0; 3 |
| Each step of set-up waits for the door, and is paid for in full | 298; 421 | 0; 118 |
| With a debt of 2 cells at most | 418; 536 | 0; 94 |
| One whose first circuit crawled waits a random time of up to 10 messages | 403; 522 | 0; 6 |
| Both of the last | 449; 563 | 1; 89 |
| After a late roll call she dials again only after a random time, of up to 8 s and up to 20 s | 215; 385 | 130; 261 |
| Up to 15 s, with set-up paid in full | | 304; 390 |
| A longer wait for a plan | 229; 401 | |

The start takes about 300,000 packets that are not payload even on a machine with no limit, and most clients ask for several plans. On the smaller machine that alone is 25 s.
The first dials leave blind, two for each client, and there all are given up before one has opened.
So no pacing meets the aim of 30 s, and the best gains 5 to 10 s. It would also make a lone client wait for seconds after one long queue. None was kept: set-up must first get cheaper.

## The other rows

`fcad5b72` at full size, one run each.

| Row | Before, and the worst 5 s | What is known |
|---|---|---|
| A lost site | 23,528; 19,814 | That is 84% of all, and some of the rest can no longer prove. How many was not counted. |
| Half on `echo` | 22,515; 19,903 | It takes 16.6 packets each, against about 13 |
| A fifth of the relays leave | 23,095; 6,907, and back within 15 s | Not traced |
| A country returns | 23,901; 18,546 | Not traced |

## Votes, and lossy links

An endpoint does not know whose a circuit is, and keys cost nothing. One vote for each exit would not help, since a reporter chooses her exits. So this stays open, and nothing was built.
She needs about a third of the votes, and limits only those who have met a queue themselves in the last minute.

Lossy links had seemed to be held longer. In `fenwater-internet` on measured pings, at scale 0.03 on seeds 11 to 18, the holds at p99 were:

| | In ms |
|---|---|
| 0.8.0 | 17, 3,621, 14, 16, 16, 7, 12, 11 |
| As kept | 17, 3,097, 264, 16, 13, 4, 9, 5 |

So one seed of eight is worse, and the figure mostly says whether a seed has an unlucky client. In `fenwater-unthrottled` all sixteen were under 30 ms.

## Tests whose limits lie near their means

These pass on their own seeds, and replay exactly. A change of the random draws can flip them.

| Test | On other draws | What was done |
|---|---|---|
| `a_detour_whose_time_wavers…` | 4 of 40 failed | 200 seeds in place of 20. It then had 1.3 to 1.8 s in 16 tries, against 2. |
| `a_slow_log_costs…` | 1 of 45 | Loads four times as long. It then had 0.44 at most in 16 tries, against 0.5. |
| `under_echo_the_next_cue…` | 16 of 40 | Nothing. The mean is about 7.97 cells against 8, so no sample is large enough. |
| `a_queue_that_lasts…`, `a_long_queue_that_is_hers_alone…` | 1 of 40 each | Nothing. Each bounds the worst of its seeds, and a mean would be looser. |
| `twice_the_load…` | 2 of 8 seeds, before and after | Nothing. A few heavy senders without advice or a circuit store up offers for 10 s, which is a known issue. |
| `a_cold_start_on_slow_planners…` | 2 of 8 seeds | Nothing. A few offers are refused as `NoPlanner`, which is a known issue. |
| Three of the pace's in `links.rs`, and `a_client_of_an_overloaded_network…` | 1 or 2 of 5 each | Not looked into |
