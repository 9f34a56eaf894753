# The pace of pieces

**Problem.** Once [spoiled pieces only rest a circuit](spoiled-pieces.md), the pace can aim at the most Proved bytes a second. The aims were half of TCP's rate over 4G, and 70% over Wi-Fi.

Figures are from `links::field`, on the client's virtual time, with the start: Proved bytes as a share of the most that TCP could have, and the share Unproved. A cell's overhead leaves at most 86%.
Its 4G has 15 Mbit/s, 4 ms of jitter each way, 1% loss, a stall every 2 s and 24 ms of slack before jitter. Ranges are over three seeds, or six where it says so. The designs were tuned on seeds 0 to 5.

## The roofline on 4G

With the rate fixed by hand, and no search:

| Cells a second, of 1,527 | `own`, 2 cells a piece | `own`, 4 | `echo` as it was, 4 | `echo` with the cues below, 4 |
|---|---|---|---|---|
| 400 | 17% to 18%; 7% to 8% | 17% to 18%; 9% to 11% | 10% to 12%; 16% to 20% | |
| 1,200 or 1,300 | 54% to 56%; 9% to 10% | 56% to 57%; 11% to 12% | 11% to 13%; 41% to 43% | 36% to 39%; 14% to 17% |

So under `echo` no pace reaches half of TCP's rate there. Each piece has two draws of the jitter for its reply and two for its request, and about one rest a second costs a verdict's wait and a cue.
The third column had a downlink no faster than the uplink, and the fourth one three times as fast, as in the field.

## Cues

A cue lived 40% of what jitter left of the *tightest* stage's slack, and a question left whenever one was three quarters gone. With little slack, cells waited for cues, and questions in cells of their own then filled the link unpaced.

| Change, at 1,200 cells a second | Result |
|---|---|
| A life of 0.2, 0.8 and 1.3 times that spare time | 12%, 23% and 29%, with 41%, 19% and 16% Unproved |
| A question on nearly every cell | Worse on a link that is as slow downward, since each answer takes a cell: 35% to 40% Unproved |
| **A life of 0.6 of the first stage's slack, a riding question each 0.2, and a lone one only after 0.4** | 36% to 39% |
| A life of 0.4, or 0.9 | 33% to 37%; or 38% to 40% with 18% to 20% Unproved, too near the fifth that stops a circuit |

A wrong guess: that the tight policy's slack was in her own stage. From Madrid under `never CN, IR`, that has about 24 ms, and the stage to Paris 6.

## Controllers

Two were built to replace the cut that may be undone. Their patches lie beside this file, with the switches that tuned them.

| | Clean links, after the start | 4G, `own` | 4G, `echo` | Tests of links that failed |
|---|---|---|---|---|
| Steering: a proportional and an integral term hold a small queue | 80% to 84% | 31% to 33%; 35% to 41% | 21% to 24%; 34% to 41% | 9 |
| The same, with no target for jitter | | 42% to 59%; 9% to 11% | 3% to 15%; 9% to 15% | Not run |
| A ceiling: cut only for a queue that grows over three looks, and climb as CUBIC does | Passed its test | 46% to 51%; 17% to 19% | 13% to 35%; 17% to 26%, and some runs of 1% | 7 |
| The old one, with long trains | Unchanged | | 16% to 30%; 24% to 31% | |
| **The same, and a rest takes a tenth off** (six seeds) | Unchanged | | 16% to 27%; 16% to 19% | 0 |

All three failed in one way. **A rest drains the queue that caused it.** The next look is calm, so a controller that waits for a queue to last or grow never sees it, and rises on: the ceiling's search reached three times the link's rate.
The old controller cuts at the first sign, which is why it never collapsed. Counting the rest itself is the cheapest mend, and was not tried on the other two for want of time.
The ceiling's good runs held 85% of the link steadily, so with that mend it is the one to try next. **The pace is not simpler than it was.**

Steering's other fault was that her own queue and cues raise the estimate of jitter, which raised its target. Taking the jitter from the direction that she does not load mended that on Wi-Fi.

## Smaller changes

| Change | Why |
|---|---|
| Pieces of the square root of overhead over loss | Two cells at 0.5% loss spent 7% on heads, and five spend 3% and lose 3%. Four cells also rested a 4G circuit a half to a third as often as two, at the same rate. Counting lateness as loss brought them back to two. |
| Jitter's steps are taken 20 ms apart | A radio delays neighbours alike, so at speed the estimate shrinks, and ordinary late pieces would pass for surprises. For downloads the same change failed two tests, so it is for pieces alone. Not measured by itself. |
| A roomier standby takes over | With rests alone, the real upload over Wi-Fi stayed on its first circuit, which had 5 ms, and took 24 s. Stops had used to move it. |
| The standby takes over only at a rest | Taking over as soon as pieces were in doubt saves a cue's wait, and the controllers above were measured so. But a detour of everything then got 14 pieces where other round trips got 12. |
| A second pace on the standby | Two plain paces share her link as two TCP flows would. It starts at an eighth of the first's rate: from 45 cells a second, pieces of 32 cells made each round of its search take over a second. Under `echo` it still added only 15% in seconds 4 to 8, against over 60% under `own`. That was not traced. |
| A silent circuit is probed before pieces go on | Under `echo` a detour of 300 ms begins as a silence, and one late answer let a window follow: 14 pieces against 10 other round trips, since pieces find their rate sooner. |
| A rest spares a rate that is under half its peak | A stall cuts the rate deeply and then rests the circuit, and the rest had put off the search that would undo the cut. |

## Where it stands

Seeds 20 to 22, on virtual time:

| | `own` | `echo` | With bold steps: `own` | `echo` |
|---|---|---|---|---|
| 4G | 41% to 53%; 11% to 13% | 2% to 19%; 11% to 18% | 48% to 54%; 11% to 13% | 21% to 23%; 14% to 15% |
| Wi-Fi, 20 ms of slack | 73% to 75%; 1.5% | 67% to 70%; 2% | | |
| Wi-Fi, 8 ms | 54% to 65%; 3% to 5% | 49% to 56%; 4% to 6% | 54% to 68%; 4% to 5% | 45% to 52%; 4% to 9% |

*Bold steps* are of a fifth, on a jittery link, until the rate nears one that cost a rest. They mend the run of 2%, which stayed slow without one rest. They came too late to be tested in full, and their patch lies beside this file.

Real processes under `echo`, in single runs of development builds on three cores of a busy machine:

| | Rests alone | With this pace, before the last two rows of changes | With those and bold steps | Aim |
|---|---|---|---|---|
| 30 MB over Wi-Fi with 0.5% loss | 24.3 s | 9.6 s, 3.6% Unproved | | 7.5 s |
| 90 s over 4G | | 15.3 MB Proved, 21% Unproved | 17.6 MB, 21% | 30 MB |

**Both aims are missed.** On Wi-Fi the pace reached the link's rate 1.3 s after the first payload, and the file's cells alone take over 6 s. On 4G the real link spoiled a fifth of the pieces at a third of its rate, so no pace would have met the aim there.

Three older tests of links lie near their limits. One more random draw elsewhere in the client failed them: 1.5% Unproved after a link narrows (limit 0.5%), a download at 40% of a policer's rate (50%), and 3.4% Unproved beside others' bursts (3%).
Taking out that draw made them pass again, which mends nothing in the pace.
