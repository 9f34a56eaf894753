# One budget

**Problem.** Every sign of a queue made more work, so a full network stayed in a storm. Four brakes (the allowance, the reserve, lateness and the level) overlapped, and the allowance never gave less than a cell a second.

**Method.** A throwaway harness (`one-budget-harness.patch`) ran `peak` at scale 0.02 in the simulator, on a machine of `m` times the calm day's packets, and counted cells by cause in each half second.
It weighed a set-up packet as three, and charged an eighth of the survey, whose share is that much smaller at full size. Rates are Proved and saved in time, over the rate before. Each is one run, and runs of one design differ by about 0.1.

The simulator's machine is slow at this scale, 0.7 ms a packet, so it spoiled 5% of a calm day's round trips by chance. All rows but the first table's forgive it 8 ms of backlog.

## Where the packets went

In the 2.5 s after a burst of four times the load began, at `m` = 1.5, payload took 4,500 packets, other cells 11,900 and set-up 3,100. Each client must send one message blind before she can know of a queue.
That message then cost a query, probes, its claim and its all-clear: five cells for one. The repair filled the machine, spoiled the next messages, and so called for more.

| Seed 1, `m` = 1.5, nothing forgiven | Four times for 12 s: mean; worst 5 s | Twice for good | The machine falls to 0.85 |
|---|---|---|---|
| As before | 0.68; 0.10 | 0.67; 0.18 | 0.02; 0.00 |
| One bucket for all cells | 0.71; 0.20 | 0.87; 0.56 | 0.33; 0.02 |

## What each step gave

| The burst | Mean | Worst 5 s | |
|---|---|---|---|
| One bucket, with the query sent at once (`m` = 1.5, seed 1) | 0.72 | 0.12 | |
| **A ping of the entry first**, in place of the query and the probe | 0.96 | 0.65 | Kept. It takes two packets and not eight, and spoils nothing. |
| That, at `m` = 2 on seed 2 | 1.31 | 0.89 | |
| Lending cells to one who is back at her usual rate (seeds 1, 2), against none | 0.77, 0.73; 0.95, 0.77 | 0.48, 0.26; 0.57, 0.42 | Dropped. At the onset everybody looks usual. |
| A budget and a limit apart, growing by 2.5% a second (`m` = 1.7) | 0.96, 0.85 | 0.55, 0.39 | A second collapse after 10 s |
| **Growing by 1% or less** | 0.99, 0.90 | 0.67, 0.39 | Kept. An overshoot costs three seconds of everything. |
| **And a shared queue takes her savings** | 1.07, 0.91 | 0.76, 0.56 | Kept |
| And claims wait for savings too | 0.99, 0.93 | 0.73, 0.52 | Dropped |

One bucket did as well in a crowd, but starved a lone client's probes after any detour, and 21 of her tests failed.

**Who is in a crowd** was the hard part, since one client cannot see the others. The signs that were tried, under twice the load at `m` = 1.5 on seeds 1 and 2:

| She is cautious after | Mean | |
|---|---|---|
| A queue that exceeds her entry's by over an RTT | 0.49, 0.48 | Most queues are milder, and spoil just as much |
| Any late ping of her entry | 1.13, 1.05 | But a calm day lost 1.6 points, or more, and 1.5% was `Busy` |
| **A queue half as long again as her entry's** | 1.12 on seed 1 | Kept. A calm day proved 53.6% and 35.7%, against 53.4% and 35.6%. |

I guessed that detours caused the calm day's loss. It was clients who met a queue before they had a usual rate, and were held to 0.15 a second for minutes.
So offers stand for that rate until she has proved, and every limit ends by the clock. The last row has those changes too.

## A cold start

With all clients started at once on a machine of 12,000 packets a second, set-up packets weighing four, the rate was back after 28 s.
A roll call's challenges shared one nonce, so under a queue of seconds an answer to an old one passed for prompt, and she dialled on. Each now has its own. What that gains by itself was not measured:
the harness first let most challenges pass the queue, and with that neither the old client nor the new ever recovered.

## A death

Traces showed that her third circuit was drawn just before the pings named the dead hop, went through that hop, and cost a second. Now every relay is pinged as soon as the entry has answered,
she draws once one is silent, and she asks for a plan without it if every route has it. A silent entry is told from a queue by a challenge to the next entry. A second bootstrap circuit waits by the length of the first, and not by the distance to the bureau.

| `peak-deaths`, seeds 2 and 3 | Held at p99, in ms | Reply overhead at p99 | Of offers, in % |
|---|---|---|---|
| As before | 905, 155 | 1,761, 1,073 | 34.7, 64.3 |
| The budget | 905, 92 | 1,630, 705 | 35.2, 63.9 |
| **And these** | 305, 70 | 688, 606 | 34.6, 63.8 |

They were not timed apart, and the rows differ by the planners' and the claims' changes of the same day too.

## A passing queue

With fewer probes, none of 27,000 passing queues cost a circuit, so I took the two known issues about that for gone. A later shift of the random numbers showed one again: three probes had agreed by chance.
A circuit that has passed is now left only after four, whatever came before. That costs a detour one more RTT, and makes the mistake rarer, not impossible.

## What is left

- **The burst misses 90%** on a machine with less than twice the room. As landed, its worst 5 s were 0.28 at `m` = 1.7 on seed 2. The blind messages alone take over a second of such a machine.
- **Twice the load still swings at full size**, between 8,800 and 25,000 a second in one run of an earlier form of this, from 23,800 before. Under half of the packets were payload, and 40,000 circuits were changed a minute.
  The second collapse came 24 s after the first, about when limits end. A guess: real queues are short, so they give too little caution, and the machine has less room than the eighth that a limit adds.
- **Nodes' own reports of their waits were not built.** Here a queue exists only once the machine is full, so only a report of how busy it is would come sooner.
- The chooser's debt and the backlog's pace are still brakes of their own, and the relays' scores are not merged. The brakes that were replaced had 588 lines, and these have 664.
