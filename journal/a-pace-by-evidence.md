# A pace by evidence

**Problem.** [The pace](the-pace-of-pieces.md) found a link's rate by passing it in small steps, so it had to cut at the first sign of a queue. A radio gives such signs all the time.
Over 4G under `echo` an upload had 5% to 22% of TCP's rate, and eight of the tests of links failed on some of four other sets of seeds.

Figures are on the client's virtual time unless they say "real": Proved bytes as a share of the most that TCP could have, and the share Unproved. `links::field` prints them.

## The roofline

A cell leaves 86% of TCP's goodput, and a piece's envelope and key take 3% of that at four cells.

| Link | What else must go | Most |
|---|---|---|
| Clean | Claims, 2% | 82% |
| Wi-Fi, 0.5% loss | 3% of the pieces | 79%. Relays of 100 Mbit/s allow 4,660 cells a second, so 30 MB takes 6.7 s, and the steps before and after take over 1.2 s. |
| 4G with 24 ms of slack, `own` | Loss 5%, stalls 2%, jitter 4% to 7%, and a twentieth of the link to keep queues out | About 68% |
| The same, `echo` | A fifth of the time without a fresh cue; 16% spoiled; an eighth of the time for verdicts and rests | About 45% |
| 4G from Madrid, `echo` | Its real slack is 17 to 19 ms | Over 18% Unproved at any useful rate |

The last three are estimates. A radio that keeps order delays each packet by the worst of the recent draws, which is about 2.8 ms more than one draw at these rates.
A reply's pair crosses her link twice, and she can choose neither moment. With 4 ms of jitter and 18 ms of slack, that alone makes about 14% late.
So neither half of TCP's rate under `echo`, nor 7.5 s over Wi-Fi, nor a sixth Unproved from Madrid is within reach of a pace.

## The design

Noise only adds time. So if `n` cells were through a time `T` after the first left, less the usual delay, the path carries at least `(n - 1) / T`.
The rate rises to that bound and never past it, so a cut can wait for two looks in a row. A rest that drains a queue, which misled all three earlier controllers, cannot raise it.

| Link | `own`, before | After | `echo`, before | After |
|---|---|---|---|---|
| 4G, 24 ms of slack | 47% to 56%; 12% | 57%; 11% | 5% to 22%; 15% | 35%; 16% |
| 2 Mbit/s | 73%; 0% | 80%; 0% | 25% to 63%; 3% | 79%; 0.3% |
| 0.5 Mbit/s, 20 ms | 41%; 11% | 78%; 0.1% | 4% to 18%; 40% | 14%; 26% |
| A policer of 2 Mbit/s | 65%; 7% | 80%; 4% | 13% to 33%; 11% | 68%; 5% |

Before is four seeds, and after is a mean of four or eight, from builds along the way. The pace was tuned on those seeds.

## What each change gained by itself

| Change | Without | With |
|---|---|---|
| The bound, in place of steps (4G, `echo`) | 14% | 29% |
| Claims gather for 100 cells, and not 50 ms (0.5 Mbit/s) | 46% | 78% |
| Cues live by the first stage's best slack less the link's noise. The mean slack had their own waits in it. (2 Mbit/s, `echo`) | 35% | 65% |
| A later piece in time does for a probe (4G, `own`) | Unfit for 4.8% of the time | 1.7% |
| A new circuit's bound is doubted (4G, `own`) | 12.1% Unproved, 3.9 circuits | 10.8%, 2.2 |
| Cells from before a cut can undo it (4G, `echo`) | 34.0% | 34.9% |
| No standby where one cell takes the slack (0.5 Mbit/s, down) | Over 0.5% Unproved on 8 seeds of 12 | On none |
| The first window grows only by what came through (policer) | 6% to 8% Unproved | 4% to 5.5% |
| A connection's rate rises no more while 5% are late (4G, up, no loss) | 10% to 20% Unproved | 11% to 13%, at about the same speed |

## Wrong guesses, and what failed

- **"The bound cannot be too high."** A real upload set twice its link's rate, from a new circuit whose usual delay came from a few late cells. Cues then paced it, so no queue stood, and it stayed there for a minute.
  So a young circuit's bound is doubted, and a rate that no cells have lately reached falls. With a margin of 15% that rule took 4G from 31% to 23%, and with 40% it costs nothing.
- **Cueing the standby while pieces are in doubt** gained two points on four seeds, and lost half a point on eight. It was taken out. So was a question on the first cell after each reply, which took a download 30% over its link.
- **Slowing down whenever over a fifth are spoiled** took a tight 4G link from 22% to 3%, for about the same bytes from each circuit. It stays only where questions crowd a slow link.
- **Longer or shorter cues** move lateness by three points at most, since replies make most of it.
- **Gathering every query** of bulk made losses count in bursts, and halved the speed at 2% loss. They now gather only while no reply comes. Without that, 60 losses took the whole budget, and she had no circuit for 30 s.
- **A policer's rate over the last 2 s** worked on virtual time, where the bucket holds 52 cells. The real one holds 260, so it came out 50% high, and 36% went Unproved. It is now taken from one loss to the next.
- **Losses around a stall** passed for a policer, and held the rate down for 20 s.
- **Gentle trains under `echo`** could show only 7% more, and 8% was wanted for another at once. A widened link then filled by a tenth every 1.5 s.
- A download on a circuit with three Unproved ran at 60% of its pace: each verdict waited for the next request's cue, and each request for that verdict.

## What is left

[Later work](the-last-of-the-field.md) traced real uploads, and changed the first window.

The code is not shorter: about 1,100 lines, from 890. It has fewer rules that act on each other, but a policer and a slow link under `echo` each kept their own.
A connection over 4G still stops a circuit for about every 200 kB, by P6, so its speed only decides how soon a small network runs out.
