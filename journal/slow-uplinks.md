# Slow uplinks

**Problem.** An upload crawled once its uplink had fallen from 20 to 2.5 Mbit/s, and under `echo` on any link of 0.5 to 2 Mbit/s with little slack.

Figures are on the client's virtual time: Proved bytes as a share of the most that TCP could have, and the share Unproved. `links::field` prints most of them.

## The limits

| Link | How it is counted | Most |
|---|---|---|
| Any | A cell's overhead, a piece's envelope, and claims | 82% |
| After the fall | The same, less one flight of 250 to 320 kB that has left before anything can tell | 32 s for the case's 12 MB |
| 0.6 Mbit/s under `echo` | A cell takes the link for 16 ms. With less slack than that, no cell may be on it when a reply comes, so each piece leaves it idle for about an RTT and a cue. | About 68% |

## A link that falls

The trace showed the rate still at 1,946 cells a second, six seconds after the link had fallen to 254. The pace learnt only from round trips that were whole and timed, and a buffer of 51 cells lets no piece of 32 be.
So each rest or new circuit sent another flight at the old rate. Their queries used up the budget, and their rests paused the session.

A *jam* is now a row of spoiled pieces that grows later by more than jitter explains, has half an RTT's cells in lost ones, or goes on after she knew of it.
It restarts the search at an eighth. A later piece of that flight which is in time undoes it.

| Rule, under `echo` | Seconds until 70% | Unproved, kB | 4G |
|---|---|---|---|
| None | 12 to over 30 | 1,000 to 2,700 | 34% |
| None, with all else below | 6 to over 30 | 470 to 2,240 | |
| Cut to half of what got through | 8 to 16 | 350 to 920 | |
| Cut to an eighth for any delay of 100 ms | 4 to 14 | 380 to 670 | 24%, and 34% without it |
| **Only for a delay that grows, and for losses at their first word** | 4 to 6 | 260 to 380 | 34% |
| The same, to a quarter | 8 to 22 | 480 to 900 | |
| The same, to a sixteenth | 12 to 14 | 260 to 360 | |

What failed on the way:

- **A calm look undid the cut.** A look takes each piece's quickest cell, and what was late was the reply's question.
- **A loss was taken when its round trip ended.** Behind a buffer of 40 ms, resends at the old rate put that off for 18 s.
- **A missing echo counted as a loss.** One long stall on 4G then took the rate to an eighth.
- **Stalls seemed to grow**, since they release round trips out of order. The row is now in the order of leaving.
- **A fixed growth of 50 ms** missed a jam whose first late piece had passed for jitter, and 1.6 MB went Unproved. It is now the time between two pieces and eight jitters.
- **A rest's 32 probes brought 64 questions that nothing counted**, and jammed the standby that had taken over. They now count as upkeep.

The table is from builds along the way, on the seeds that tuned them. The last build was run on 30 more falls: the first 20 s carried under 45% in at least two, at worst 30%.

The climb back is slow until the long pieces that were already offered have left, since a long train can lead by little. That is why a deeper cut costs more, and why a fall to a half takes 4 s too.

## A slow link under `echo`

Every cell needs a fresh cue, and every reply a prompt question. Questions in cells of their own were outside the pace, and met her cells by chance. The old answer was to cut the rate after rests, which made more such questions.

| Link, and its slack as `links::field` counts it | Before | Questions take a cell's place | And turns, with trains of pieces | **And turns, with trains of questions** |
|---|---|---|---|---|
| 0.5 Mbit/s, 38 ms | 13%; 27% | 54%; 5.2% | 63%; 0.6% | 64%; 0.1% |
| 0.6 Mbit/s, 9 ms | 17%; 25% | 61%; 2.7% | 56%; 1.2% | 65%; 0.1% |
| 2 Mbit/s, 6 ms | 17%; 27% | 3%; 1.3% | 25%; 0.2% | 76%; 1.0% |

*Turns* are pieces that go one at a time, where the link carries under 1.5 cells within the slack. With 2 in place of 1.5, the last row had 38%.
A train of payload may lead by only half the slack, and its cells wait for their cues, so it shows nothing there. Questions have no proof to lose, and go back to back.

Counting every question starved a jittery link at about 200 cells a second: those that kept cues coming took all of the pace, and no piece could start. They are now rarer while no cell waits.
Capping the count at one for each cell mended that too, but took the last two rows to 27% and 6%.
Taking the jitter from her quickest cells, so that her own waits would not pass for it, gained nothing once the trains were of questions.

One mobile start in 24 still stays under 600 cells a second for over 10 s. Fewer questions or longer cues at low rates did not change that.

The cuts and restraints after rests are gone. The pace still has more rules than before: taking out the window that a rest closes spoiled up to twice as much behind a policer.
Taking out the rule that confirms the rate changed no figure here, but it answers a fault that only real processes showed, so it stays.

## What stays

**None of this is confirmed on real processes.** The cases have 5 to 10 ms of slack, and in five tries a host that stole up to 40% of the CPU delayed relays by 10 to 30 ms.

**4G with under a sixth Unproved.** The case needs 19% of TCP's rate. With 21 ms of slack, on four seeds:

| Variant | Of TCP | Unproved |
|---|---|---|
| As it is | 24% | 22% |
| Shorter cues, and more questions | 23% | 20% |
| Pieces shrink for lateness | 23% | 21% |
| That, and at most 900 cells a second | 19.5% | 16.8% |
| That, and at most 600 | 14.6% | 15.1% |

So the two limits meet at one hand-picked rate, with nothing to spare. A reply's pair crosses her link twice at moments that she cannot choose, and no pace lowers that part.

**Wi-Fi in 7.5 s** was not tried again. [The steps around the pieces](the-last-of-the-field.md#what-stays) take 2 s, and the link 6.2.

**Connections** do not heed a jam. With it, a detour that spares probes got 582 of their round trips in place of about 970, and 713 pieces in place of 913.
Both are better, but a test holds pieces to a tenth more than the others, and no way was found in time to lower pieces as far.
