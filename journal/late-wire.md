# What a late wire costs, and how much of that is the product's

## The problem

[On real hosts](ten-times.md#on-a-new-seed), scale 1 proved 76.4% and scale 10 proved 55.9%. A diagnosis put over half of the gap down to the tunnels between the hosts, and left nine points
unexplained. No further run of that size could be paid for.

## The simulator, given the same wire

Jitter on every link was the wrong model: it had made 1 ms cost twice what real hosts lost. A tunnel makes only short hops late, since long ones hide its transit. `--transit-us` does that, with an
exponential transit. Its mean was set so that the median overhead matched the real run's, and not by the share.

These are seed 907, on the whole network of each scale with 10,000 of its clients, and the code of the real runs.

| | Transit, ms | Proved | Overhead p50, p99 | Switches, and planners' CPU, for each client |
|---|---|---|---|---|
| Scale 1 | None | 84.4% | 0, 2 ms | 0.29, 0.38 |
| Scale 10 | None | 86.0% | 0, 2 | 0.36, 0.61 |
| Scale 1 | 1.2 | 75.7% | 3.0, 15 | 1, 1 |
| *Real, scale 1* | *1 to 2* | *76.4%* | *3.0, 877* | *1, 1* |
| Scale 10 | 1.2 | 76.9% | 3.0, 15 | 1.1, 1.7 |
| Scale 10 | 3.1 | 61.7% | 10.4, 289 | 2.2, 2.6 |
| *Real, scale 10* | *2 to 7* | *55.9%* | *11.0, 1,843* | *1.8, 2.5* |
| Scale 10 | 4.0 | 54.9% | 14.8, 844 | 2.7, 2.7 |

So on an equal wire scale 10 proves a point more than scale 1. The tunnels alone give 14 of the real gap's 20.5 points at the matched median, and all of it at a transit that is well inside the measured range.
The model has no stalls, and the real p99 shows many. The other six points may be those, or the slow start that is described below. Nothing that was kept of the run can tell.

A sample leaves relays and landmarks nearly idle. So all 30,800 clients of southern and eastern Africa, where relays are few, were run at their full rates on the network of scale 10 (seed 1301).
They proved 97.9% of their ceiling, where 12,000 of them proved 97.5% and 1,500 proved 96.2%. Nor does the sampling of feedback cost anything: the runs above give planners far less of it than the sample does.
A busy machine's delays are not simulated.

## Links that jitter

`planning shares` gives the most that a planner who knew every link could prove, if no circuit is used that is late more often than not. These are 3,000 clients of seed 907.

| Mean jitter of each hop | That most | Planning alone | The whole simulator |
|---|---|---|---|
| 0.2 ms | 85.2% | 84.9% | 83.4% |
| 0.9 ms | 75.6% | 73.8% | 71.7% |

So physics takes 9.6 of the 11.7 points. Part of the rest was the planner's: it had the jitter of the lab's default links as a constant. Its constants were first scaled by hand:

| Scaled to the true jitter | Proved | Switches a minute |
|---|---|---|
| Nothing | 71.7% | 1,326 |
| **What slack is weighed against** | 72.5% | 1,245 |
| The lateness that a relay is forgiven | 71.7% | 1,454 |
| Both | 72.7%, with a p99 of 541 ms and not 26 | 1,250 |
| Both, and how far a mean is taken to lie above the least of a few | 71.9% | 1,098 |

The planner now learns the first from the anchors' times to each other, as a running median that no volunteer can sway. On a new seed with 0.9 ms that gained 0.4 points and saved 15% of the switches, and landmarks
carried 23% of hops in place of 17%. With the default jitter, and on `fenwater-internet` with either, it moved the share by under 0.2.

## A slow spell outlasted itself

The largest fault showed only when the lateness stopped. A start with 6 ms of transit, which ended 30 s before the scored time, still cost 14 points then, and took two minutes to heal.
Late survey times had the planners refuse, rightly, and a client's third such refusal stood for 96 s, since the waits grew four or eight times at each step.

| 2,000 clients, seed 1301, 80 s | Proved | Refusals a second |
|---|---|---|
| No spell | 79.3% | 3.1 |
| After the spell | 71.0% | 3.4 |
| She forgets her pings at every refusal | 70.8% | 2.9 |
| As a diagnosis, surveyors are spared the spell | 78.7% | 3.1 |
| No refusal stands over 15 s | 79.8% | 18.1 |
| Waits double after the second | 79.1% | 4.8 |
| **That, and she scouts anew at every sixth refusal, not every fourth** | 78.1% | 5.2 |

The wrong guess was that her own pings were to blame. The last row gives up a point so that she shows her address to new relays about as seldom as before: without it, lists of scouts on `fenwater-internet` rose fivefold.

On a new seed the same spell left 82.8% where it had left 73.1%, and a calm run proved 86.2% against 86.0%. On `fenwater-internet`, 40 to 100 s after a spell in mid-run, it was 31.4% against 30.2%, of a calm 32.0%.
The price is two more requests from each refused client in her first minutes: half as many refusals again in a short run, and none more later.
