# The endpoint sees the crowd

**Problem.** Each client [inferred a crowd by herself](one-budget.md), from about one answer a second. All met a queue at once, backed off in step, and came back in step when their limits ended by the clock.
At full size twice the load swung between 9,457 and 34,943 a second, a burst left 8,163, and the clients' start could storm for 40 s.

**Decision.** Cells say when they left, the endpoint polls its circuits, and it advises a share of each client's usual rate. That replaces the inferred limit, with its signs and cautions, and the budget's lending and forfeit.
The cold start now meets its aim. **The onsets of a burst and of twice the load still miss theirs.**

## Designs that were weighed, and not built

| | Why not |
|---|---|
| One fair rate for all, by water-filling | It needs the demand of clients who are held back or quiet, which the endpoint cannot see. When a burst ends, heavy senders stay cut until it has caught up. |
| Relays report | In the lab the queue is between the nodes, and a relay's word needs more distrust. |
| Pushing advice unasked | It costs half as many packets as the blind message that it would save. |

A share of her own usual rate needs no count of anything. With 0.3 a second added, and a usual rate that follows what she sends, it levels the senders over some tens of seconds.

## Method

`the-endpoint-sees-the-crowd-harness.patch` makes the constants settable, counts cells by cause, and weighs the simulator's packets: a create as 2.5 cells, and a short one as an eighth.
The worlds are `peak` at scale 0.08 on seeds 2 to 4, with only bureaus of 30 clients or more, no documents, and no client above 400 a minute. The machine has about 1.7 times the calm packets.
Rates are in time, over a calm day's. Each is one run, on seeds that were tuned on. The harness changed as the work went, so only figures in one row compare.

**The simulator flatters this.** Its best rate matches the full size's, but its clients and endpoints are never short of a processor.

## What each change gave

| Change | Without | With | |
|---|---|---|---|
| **The advice itself**, with all else as it is now: worst 5 s of twice the load | 0.14 to 0.24 | 1.05 to 1.15 | The first has no limit at all, and is not the old client |
| And of a burst | 0.05 to 0.10 | 0.70 to 0.80 | |
| **A late pong counts.** Only the latest ping was remembered, so behind a queue longer than the time-out none was ever answered, and live circuits were given up | Nothing for 9 s | Worst 5 s 0.67 | With doubling waits between pings |
| **No ping by the standby, and a prompt answer vouches for 0.3 s**, in place of 1 s | 0.66 | 0.77 | With longer waits between pings |
| **A hail is prompt by its entry's own least time**, and not by the whole route's | 0.09 to 0.39 | 0.59 to 0.69 | Not like for like: the machine grew by 12%, and short packets had passed its queue |
| **Spoiled claims and all-clears wait 2 s for a ride** | 0.72, 0.74, 0.61 | 0.77, 0.85, 0.66 | |
| A message in place of the all-clear's probe | 0.73, 0.75, 0.59 | 0.72, 0.74, 0.61 | Dropped |
| Holding a message 1 s, in place of 0.5 | 0.73, 0.75, 0.59 | 0.78, 0.74, 0.59 | Dropped |
| A standing limit of 1.3 times her usual rate, on a calm day too | 0.76, 0.79, 0.69 | 0.80, 0.89, 0.76 | Dropped, since it gained nothing at full size |

Excusing one late message from its probe, and a late probe from counting, were not measured alone. My first form of the excuse left out sessions with a count of their own, and so did nothing: every client of these worlds has one.

A stall at first passed for a crowd, and two fault tests had messages refused after one. Now a cell has no vote if a silence of the whole endpoint covers half its delay.

The amplifier is repair. A queue of 10 ms halved the payload and tripled all other cells, and after a burst's onset about 45% of the cells of three seconds were probes, claims and set-up.

## The start

3,000 clients start over some seconds on a machine of 26,000 packets a second. These are in time a second, 30 to 35 s into the load. With no limit to the machine it is about 1,600.

| Over | Change | Without | With | |
|---|---|---|---|---|
| 19 s | **One with no circuit waits between steps while her endpoint says that many are queued** | 1 | 1,452 | Bootstrap circuits vote for this |
| 8 s | **No create is repeated or given up in a queue** | 21 | 371 | With 8 s of patience. It is now 4.5 s, since circuits opened that were too slow for a lease. |
| 14 s | **Offers count toward her usual rate while she has no circuit**: from 20 to 25 s | 477 | 877 | Otherwise it wore away before she could send |
| 8 s | One racer only, while the quickest volunteer is slow (`…-one-racer.patch`) | 371 | 382 | Dropped |
| 14 s | A second racer three times later | 1,066 | 1,317 | Not taken, since it slows every command that knows a dead relay |

All starting in one instant still stops a small machine for 25 s or more. The first second's creates are blind.

## Full size

Seed 4127, one run each, on a steady host. The first column is from [before](where-the-time-goes.md), on another seed. The *bolder* form is `…-bolder.patch`: a deeper bucket, faster growth, and usual rates that stalls do not wear down.

| In time a second | Inferred | Advised, `dfe016d6` | Bolder | Bolder, with the standing limit |
|---|---|---|---|---|
| Cold start: steady, and when it had 90% | 17,400; about 25 s | 18,900; 19 s | | |
| Burst: worst 5 s | 8,163 | 7,144, and then 17,069 and 21,683 | 8,033, and about 11,500 in its last 3 s | 7,786 |
| Twice the load, by 5 s from the onset | 9,457 to 34,943 | 11,341; 12,196; 18,211; 23,195; 29,661; 21,935 | 13,700; 18,400; 15,700; 18,300; 20,000 | |

The host took 1.9 cores in the second column's run of twice the load.

- **The bolder form was dropped.** It gained three or four points under simulated stalls, and nothing else showed there. At full size it kept the Earth full, and tipped it every few seconds.
- **A standing limit helped only in the simulator**, and it holds back a lone sender who speeds up. Half the load is from clients who send under three a second. Any bucket that spares their chance clusters lets their first messages of a burst through.
- **Why the onset is worse than in the simulator** was not traced. The clients' threads took 6.5 cores over the minute of a burst, so they are likely full in it, and the endpoint cannot see a wait on the way back.

Three sittings on borrowed machines were on hosts that took 3 to 17 of the 32 cores. With 2.9 taken, a burst met a limit that was already in force, and the rate held through it: 14,900 before, and 12,500 and 17,200 in it.
But the limit never ended there, and refused a fifth of a calm day. With 6.9 taken it held 3,400 to 5,400 a second, and with 10 or more the start never ended. Whether no limit would prove more on such a host is not known.

## Guards

The simulator at scale 0.03 on seeds 11 to 13, the bolder form against `e5f7c820`. The pace and the planner changed in between too.

| | Of offers, in % | Held at p99, in ms |
|---|---|---|
| A calm day | 61.9, 62.6, 57.1 against 61.9, 62.0, 54.9 | 75, 104, 94 against 69, 100, 94 |
| Deaths | 60.7, 62.0, 56.0 against 61.0, 61.6, 53.9 | 90, 123, 116 against 128, 221, 114 |
| Lossy links | 21.7, 20.2, 18.6 against 20.9, 20.2, 18.2 | 73, 1,810, 1,409 against 582, 737, 47 |

The last row's p99 is worse on two seeds of three, and was not traced. On seed 7 a calm day's was 1,597 against 84. No limit was advised there: one client with 33 messages a second, refused before, now had a plan, and filled a small relay.

## What is left

[Later work](after-the-crowd.md) mended the slow receipts, and went on with the onsets and the start.

- The chooser's debt, the backlog's pace and the relays' scores are still apart.
- Outside a crowd an offer is still held up to 10 s, oldest first.
- Each circuit has a vote, so one reporter with many could keep a limit on those who have lately met a queue.
