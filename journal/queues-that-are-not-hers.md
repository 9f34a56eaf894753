# Queues that are not hers, and stops that the rule never made

**Problem.** With [the one pace](congestion.md), 30 MB took 28 and 43 s on a busy machine, over Wi-Fi that TCP crossed in 5.2 s. Over 4G it never arrived.

A trace of the real client showed the pace falling from 2,670 cells a second to 300, on a link that carries 5,000. Each passing delay cut it by 6% to 30%, and each calm RTT won back 3%.
The virtual link had hidden this. Its jitter was drawn afresh for each packet, so the least of a few times was always clean. It can now keep packets in order, as a radio does, and carry others' bursts.

## Undoing a cut

A cut takes an RTT to show, and the answers in between were thrown away. Those cells left at the earlier rate, so they are a free experiment. If they find the queue gone, the cut is undone.
The cut itself still comes at once, so a queue that is hers grows no longer than before.

| Tried, under `echo` | Result |
|---|---|
| Undo once the queue is gone | With 15 bursts a second, 2.8 and 3.1 MB/s, from 0.5 and 2.4. But her own gaps also drain a queue, so a download crept 12% over its link's rate, and a message beside it failed its test. |
| **The same, unless the queue first grew further** | That test passes. On 4G with 40 ms of slack, 35 and 37 MB cross in 90 s, against 40 and 49 MB for the row above, and 24 MB before. |
| Undo once the queue has fallen by a fifth | No faster, and up to 12% Unproved against 8% |
| One or two more jitters of tolerance | A quarter faster on 4G, and up to 11% Unproved |
| Looks that last 12 or 20 jitters, and not 4 | No change |
| Room for each cell's question while searching | The start took about 0.2 s longer. The guess that questions held trains back was wrong: at low rates, half the slack is what bounds a train. |

## Awaiting verdicts

With 1.5% Unproved, a fading count should seldom pass its limit, yet a fast upload stopped two circuits a second. Under `echo` a reply's credit comes an RTT late, so any four losses within an RTT were enough.

The count now remembers its last sixteen rises, and a late credit lowers the peaks that came after its reply. No payload leaves while any peak is over the limit. The stop is lifted only if all come back within it,
and is final once no verdict that could do so is awaited. A seeded test checks that no circuit carries after the rule would have stopped it.
The judge found no payload after a count in a simulated world of six fast clients under `echo`, with 1.5% loss and 65,925 round trips.
By itself this took an upload of 8 s from 14 and 17 circuits to 3 and 4. The guess that it would gain a seventh in speed was wrong, since a hold costs nearly what a change of circuit does.

## On links that were not tuned on

Uploads on virtual time, with their start. Each cell has MB/s, the share Unproved and the circuits used, as means of seeds 500 to 503.

| Link | Slack, ms | `own`, before | After | `echo`, before | After |
|---|---|---|---|---|---|
| 17 Mbit/s, clean, 12 s | 15 | 1.57, 0%, 1 | The same | 1.47, 0.4%, 2 | The same |
| 35 Mbit/s, 0.8% loss, 8 bursts a second, 16 s | 13 | 1.70, 2.3%, 3 | 2.97, 2.5%, 6 | 1.75, 4.2%, 26 | **1.63, 6.3%**, 15 |
| 70 Mbit/s, 0.3% loss, 20 bursts a second, 10 s | 16 | 1.71, 2.2%, 3 | 5.72, 1.5%, 4 | 2.86, 1.2%, 10 | 4.83, 1.3%, 5 |
| 8 Mbit/s, 0.7% loss, 3 ms of jitter, stalls, 40 s | 35 | 0.62, 2.7%, 7 | 0.66, 3.0%, 8 | 0.24, 3.3%, 8 | 0.40, 5.3%, 13 |
| 24 Mbit/s, 1.2% loss, 2 ms of jitter, stalls, 30 s | 22 | 0.98, 4.1%, 14 | 1.62, 4.4%, 30 | 0.43, 4.0%, 21 | 0.81, 6.3%, 23 |

Under `echo` the speed costs about two points more Unproved on three of these links, and one of them gains no speed.

## What is left

- **Wi-Fi.** The real upload took 14.4 s, in one run on the same busy machine, and the aim is 7.5 s. Relays of 100 Mbit/s hold the pace to 4,650 cells a second, so its 29,000 cells take 6.2 s before any start or hold.
- **4G with little slack.** The real upload got 7.8 MB across in 90 s, from 5.3 MB, and the aim is 30 MB. That link has 4 ms of jitter each way, 1% loss and a stall every 2 s.
  A model of an ideal sender, with single cells at the 333 a second that the aim needs, no queue and no cues, gave this over ten seeds:

  | Slack beyond the usual time, ms | 4 | 13 | 19 | 30 |
  |---|---|---|---|---|
  | Unproved | 51% | 13% | 6.6% | 3.7% |
  | Circuits stopped | 807 to 822 | 308 to 343 | 103 to 131 | 21 to 33 |

  That network's circuits had 4 to 19 ms, and all were stopped after 729 Unproved round trips, so it offered at most 182. Under `echo` each round trip also crosses her link twice as often.
  So the rule for stopping bounds that upload, and a better pace is unlikely to meet the aim. The model does not cover larger round trips, but three cells at 1% loss are already 4% Unproved.
- **Stalls.** Four round trips in one stall stop a circuit, by the same rule.
- **A relay that claims too much.** Trains miss the replies that it also sends, so the first search overshot, and queued for 22 ms (19 before) against 12 ms of slack. After that the queue stays under 12 ms, with 80% or more of the relay used.
- **The first forecast** takes the starting pace for the slowest. A path that was always late gave two thirds of that.
