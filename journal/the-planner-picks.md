# The planner picks the bureau

## The problem

[A cold start](cold-start.md) needed 150 core-seconds of planning and got 100. The aim was a tenth of that.

The planners' whole input was recorded from the simulator: 30,000 clients of `peak-cold`, seed 1, started at once, for 40 s at a tenth of their load. They made 6.05 requests each.
Of those, 44% got scouts, 29% a refusal, 23% a plan and 3% a redirect. One planner's third was replayed under `perf`. The commonest stories were these:

| Her requests, with a change of bureau as a stroke | Why |
|---|---|
| Plan / plan / plan | She looked for more slack at one bureau after another. |
| Redirect / plan | Four never-twice clients in five guess a bureau that will not do. A redirect cost 2.2 ms, and named three. |
| Three or four lists of scouts, and then a refusal, again and again | Nothing proves from where she is. That is over a third of the clients. |

A third of the time was geometry that is needed only once. No other part was over a tenth.

## The roofline

A request need only make about a hundred passes over 1,200 places and look at a few thousand edges, which is some tens of microseconds on a quiet core with warm caches.
A client needs one request, or two with scouts. These figures are from a machine with three to four runnable threads a core, where times differ by 10% or more from run to run.

## What each change gained

| Change | Gain |
|---|---|
| The planner picks the bureau, and scouts for all bureaus at once | In `planning -- shares --any-bureau`, 2.3 requests until a never-once client has her circuit or her first refusal, and 1.8 under never-twice. The recording has 4.5 in its first 10 s, which include some second refusals. |
| Never-twice: each country's detour is kept for a last stage, whatever the first landmark, and two gaps rule most out | 23% of 860 µs a request became 8% of 600 |
| A relay is tested against her countries only, and not against all 250 | 5% became 1.6% |
| Those two, with a node's delay and room kept, her ways shared among bureaus, and a large map's tables standing for 4 s | The replayed requests fell only from 680 to 590 µs, though each now weighs every bureau |
| Light rules out anchors before any pass; rounding that vectorises; places sorted only as far as is needed; no fit of her place that cannot win | A never-once client's requests fell from 1,390 to 1,070 µs in all, and a never-twice client's from 1,760 to 1,560 |
| Threads that sleep on one queue, in place of rayon's, which spin | With the rest, at full size on a calm day: 2.3 turns on a core for each Proved round trip became 0.19 |
| Feedback once a second, in place of four times | Not measured apart |

Real processes at full size, one run each, in the dev profile. Other roles changed between the runs too.

| | Before | After |
|---|---|---|
| Cold start: the planners' core-seconds | 120, with 14% of offers refused as `PlannersBusy` | 65, with 2.8% |
| Cold start: at 90% of the steady rate | 41 s, at 11,800 a second | 22 s, at 18,000 a second |
| Calm day, in the minute after its clients start: µs for each Proved round trip | 92 | 38 |

So the aim of a tenth is missed. It is about half.

## What was tried and dropped

10,000 clients of that world in `shares`. Two runs of one version differ by about 0.4 points.

| Version | Of the load | Never-once: requests | Relays pinged |
|---|---|---|---|
| **As kept** | 63.7% to 63.9% | 2.33 | 5.7 |
| Scouts only for the bureau that luck would suit best | 64.0% | 2.45 | 5.4 |
| Long shots and the search for her in the same round as a short list | 63.9% | 2.20 | 6.4 |
| No long shots | 63.8% | 2.23 | 4.7 |
| No search from her own bureau after the search forwards has failed (kept) | 64.5% | 2.31 | 5.7 |

- **Sharing answers among like requests.** The replayed third had 10,129 pairs of a town and a policy, or one for each client, and later requests carry her own pings. What is shared is what does not depend on her: limits, stages, and an area's links.
- **Snapshots of the map in place of its lock.** A copy is about 15 MB, which at five changes a second would cost more than the planning of a calm day. The lock costs no CPU, only waiting. That was reckoned, and not built.
- **Neighbours sharing a planner under never-twice** is removed. What it shared is now shared by the last stage.

## Wrong guesses

- That a better choice of bureau would raise the share. It stayed at 84% of `provable_staged`. Where the rest goes was not traced.
- That the passes over places were most of a request. They were under a third.

## What grows faster than the load

Requests follow the clients who are refused, and not the round trips. In the minute after a start, two requests in three are refusals, since each refused client asks again after about 1.5, 12, 24 and 48 s.
She pings again before the later ones, so the planner's memory of refusals misses. Her waits end at 300 s, where 11,000 such clients ask 37 times a second.
Under a queue, late circuits and false refusals add requests, which is why planners seemed to grow faster than the load. That last part is inferred, and was not measured at ten times the load.

## What is left

- The first search of each border for each pair of anchors is about 2 core-seconds in each planner's life. An idle planner could do it beforehand.
- A call costs its endpoint about as much as the request costs the planner. Calls are not batched.
