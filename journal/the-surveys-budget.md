# The survey's budget

## The problem

In a storm the survey took half of a simulated machine. Each of a relay's two watchers challenged it every second while it was busy, or late, or silent, in place of every six.
Only lateness had a limit, of ten a second for each surveyor. And a relay's two nearest surveyors often stood at its own site, so when that was lost nobody reported it for 30 s.

## What changed

| Change | Why |
|---|---|
| One budget for all early challenges, refilled by a fifth of each challenge | No trouble can hold the rate above 1.25 times the usual. A test holds five kinds of trouble to that. |
| A miss pays for three challenges at once | A relay that only paused must be asked again before it could be dropped, even if the budget has run out by then. |
| A busy relay is asked again only while its load changes | A steady load is no news. |
| An answer is missed after 250 ms and twice its usual time, and the period is a quarter longer | By reckoning, a death at full size is reported after 3.3 s on average where it took 4.1, and after 6.8 s at the 95th percentile as before. Small networks keep the whole second, since they cannot spare a relay that only stalled. |
| The second watcher is at another site | A lost site's relays are reported as soon as any others. |

The simulator ran the whole map with 1,200 clients on seed 2, once each. The planner's own changes are in the second column too.

| | Before | After |
|---|---|---|
| A site is lost: survey packets for each round trip | 8.26 | 7.18 |
| Held at p99 | 1,012 ms | 406 ms |
| Share of offers | 74.5% | 74.2% |
| A fifth of the relays leave: survey packets | 7.85 | 6.95 |
| Held at p99 | 73 ms | 97 ms |
| Share of offers in the first 3 s, and in all | 69.2%, 75.6% | 70.5%, 75.0% |

## What was not built

A calm survey is only an eighth cheaper. It is about 3,200 challenges a second at full size, whatever the load, and each wakes two processes.

- **Reading answers in batches.** The kernel's stamp may be trusted for only four fifths of a wait, since the wall clock can be slewed. An answer that lay for 100 ms would seem 20 ms late.
- **Slower sweeps, or watching idle relays less.** Liars and deaths would be found later.
- **Feeding the planners from the timer's challenges**, in place of the survey's own between far anchors. It would save about a tenth.
