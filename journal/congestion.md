# One pace for narrow and wide links

**Problem.** Bulk started at 20 Mbit/s and had a floor of 2.5, so a file never crossed a link of 2 Mbit/s. On a fast path the pace took 23 s to double. The lab had
missed both, because its last mile had no rate. [The earlier pace](pacing.md) lived outside the engine, saw only each round trip's worst cell, and did not apply to messages.

TCP's controllers may overshoot by a whole RTT of queue. Here a queue longer than the slack, 15 ms in all these runs, spoils every round trip in it, and four of those stop a circuit.

**The roofline.** A cell carries 1,024 bytes in 1,228, and TCP 1,448 in 1,500. So 86% of TCP's goodput is the most, and 82% with round trips of one cell.

## Ways to find the rate

Commit d8a893e2 has all four, with the same answer to a queue. These are uploads on the client's virtual time, at an RTT of 127 ms, for 5 to 30 s.
Each cell has the goodput after ten RTTs, as a share of the most that TCP could have, and the share of bytes that went Unproved.

| | 0.5 Mbit/s | 10 | 50 | 200 |
|---|---|---|---|---|
| Double until a queue shows, as Copa and HyStart do | 76%, 2.3% | 80%, 1.7% | 76%, 3.1% | 23%, 38% |
| Rise by a quarter, as BBR probes | 78%, 1.4% | 79%, 1.9% | 65%, 8.9% | 38%, 12% |
| Only steps that cannot fill the slack, as LEDBAT does | 79%, 0.3% | 11%, 0% | 1%, 0% | 0%, 0% |
| **Short trains at 2.25 times the rate** | 80%, 0% | 84%, 0% | 81%, 0% | 76%, 0% |

A train is as long as half the slack allows if the path has nothing to spare. The endpoint already says when each cell came, so the trains needed no change of the wire.

## What each change gained

Most figures are single runs, and a small change moves a run by a few points.

| Change | Before | After |
|---|---|---|
| No rise once a faint queue shows, and bulk yields to control cells that come down | Up to 2.7% Unproved at 10 Mbit/s | 0% |
| A lower threshold for a cut, in place of that faint queue | The same figures, but a route 1.5 ms longer would have stopped all growth | |
| Probes count against the pace | 1.4% to 2.3% at 0.5 Mbit/s | 0% |
| Wider windows for round trips and claims, and an early standby | 22% to 45% of TCP at 50 Mbit/s with 2% loss | 55% to 65% |
| A policer needs cells that got through between its losses | One stall held the rate at 14% for 8 s | Over 70% |
| Growth that is steady is believed in full | A link that fell from 20 to 4 Mbit/s stayed all Unproved | Under 0.5% after 3 s |
| A look with few times gets more allowance for jitter | With 5 ms of jitter the real client sank to 40 cells a second | 400 to 650 |

The last was found on real processes. The virtual runs had less jitter, and had passed the low rates by luck. Jitter had looked harmless because only the least time counts, but at 45 cells a second that is the least of two.

## Echo

Under `echo` a cell needs a fresh cue. Three schedules were built, and measured with no landmark, which is the worst case. Uploads at 10 Mbit/s:

| | Goodput | Unproved |
|---|---|---|
| Pace each cell when its cue is ordered (d8a893e2) | 59% to 73% | 0.1% to 2.9% |
| The same, with questions that wait for a cell to ride on (c7d57349) | 60% to 62% | 1.6% to 4.8% |
| **Keep cues coming, and pace cells as they leave** | 66% to 74% | 0.4% to 4.4% |

In the first two the cues drifted into bursts that the least time never showed. At 50 Mbit/s the third gave 68% to 74%, against 59% to 65%. It needs a cell at least every third of the slack.
Below about 2 Mbit/s with 15 ms of slack, most cells still need a question of their own, and one cell's time on the link is most of the slack. **The aims are missed there.**

A search under `echo` sometimes crawled. The wrong guess was that jitter let cues go stale, and more frequent questions changed nothing. One piece had fallen behind for good, so no train left faster than the rate.

A lossy link stopped four circuits a second. A verdict comes one cue after its reply, and any loss in between took away the reply's whole credit. It now keeps what the rule gives it.
That is safe because the `k` round trips counted since the reply stay whole. The rule would leave the larger of the count less the credit,
and what those `k` have come to by themselves, which is at most `k`. A seeded test holds the client's count against the rule's, with verdicts delayed at random.

## What wider windows broke

- A client chooses her own window, so four streams filled both ways reached an endpoint's 256 MB, and everybody's window fell to 64 KB.
  With 2 MB windows it took 64, which one client may also open. Now she leaves free three times what she holds, so whoever holds most is narrowed first.
- The test of resuming allowed 1.3 MB to be sent again, and failed with 1.6 MB. A break loses whatever waits in the endpoint's window, so no small limit on bytes is true.
  A limit of all that was held, about 11 MB, passed, but would have missed going back by hundreds of pieces. The test now reads the inbox's answers, and allows no piece to be taken twice.

## What was not replaced

The aim was to replace the allowance and the backlog too. They govern a few messages a second among thousands of clients.
These are the story's shares in `surge` at scale 0.2, thinned to the story and 200 other clients, in the simulator:

| | Seed 14 | Seed 15 |
|---|---|---|
| Before the pace | 66.5% | 68.7% |
| With the pace, and 64 runs of claims in flight | 63.4% | 68.1% |
| **With a window for claims that widens only as they gather** | 65.7% | 70.6% |
| With single cells exempt from the pace | 62.7% | 63.4% |
| Without the backlog | 58.9% | 62.4% |

The last build has 65.9% and 69.3%. Unthinned, it has 62.2% and 66.6%, against 62.3% and 64.4%, with a newer planner too.

At first others' queues could cut a client that sent only messages to 23 cells a second, and `deaths` held offers for over a second at p99. Now only bulk takes the rate below its start, which gave 17 ms on one seed.

The backlog stays. Taking out the allowance was not tried. [Its own entry](storms.md) says what each of its rules is worth.

## What is left

[A later entry](queues-that-are-not-hers.md) has the causes of the first three.

- Plans prefer few landmarks, so a file from Madrid got 11 ms of slack where a landmark offered several times that. It then stopped a circuit about every 0.3 s on a lossy link.
  The guess that more slack would cure this was wrong. Under `echo`, at 50 Mbit/s with 0.5% loss, TCP sent 30 MB in 5.3 s. A file took 10.3 and 12.4 s when it began with about 10 ms of slack, and 9.6 and 11.7 s with 29 ms.
  Those are single runs of a dev build on a busy machine, each of about 15,400 round trips of two cells. The early forecasts suggest a slow start.
  A trial planner that preferred slack gave the wide routes only to a reporter who had sent nothing yet, since a command draws first from the plan that the last one kept.
- On a mobile link with 1% loss, a stall every 2 s and 13 ms of slack, a file went at about 0.1 MB/s with 16% Unproved, and within 90 s had stopped every circuit on offer.
  A count fades by a tenth for each Proved round trip, so no circuit lasts where more than one in eleven is Unproved.
- A stall stops a circuit whenever four round trips are in flight, so a small network can still run out of sets of relays.
- A policer passes trains, so the search overshoots it until the first losses are known. That costs about one window.
  Under `echo` the window was three RTTs, and a file of 4 MB went 30% Unproved behind 2 Mbit/s. A smaller one gave 7% to 26%, since each new try at the policer cost 3% to 5%.
  Waiting 30 s and not 8 for that try, and rising more gently, gave 3% to 9% in four runs.
- Under `echo` at 0.6 Mbit/s, with 15 ms of slack, a real upload had 18% of TCP's goodput with 25% Unproved, and the download did not finish.
- Other real runs under `own` were worse than [earlier-figures.md](earlier-figures.md#bulk-beside-tcp): 48% and 53% at 25 Mbit/s with 2% loss, and 63% and 67% at 150 Mbit/s.
- A first forecast said 45 s where 27 s remained. Only that one was checked on real processes.
- Two senders on one bottleneck were not measured.
