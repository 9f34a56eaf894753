# The last of the field

**Problem.** After [the pace](a-pace-by-evidence.md) and [the outbox](items-side-by-side.md) were rebuilt, real uploads still fell short of what the client did on virtual time.
So every piece of a real upload was traced. Four causes lay outside the pace's main rule, or outside what virtual time covers.

Real figures are under `echo`, on four cores of a machine with a load of 30 to 100, whose host took up to 14% of them. Virtual ones are from `links::field`.
[The patch](the-last-of-the-field.patch) has the tracing and the variants that lost, each behind a knob in the variable `K`. It applies to `216c9d3a`.

## A short repeat held up the stream

Over lossy Wi-Fi, no new byte left for 0.4 to 0.7 s, twice in one file. The first guess was the endpoint's window behind a piece that was lost twice, but repeats went on leaving.

A stream gathers small writes while eight exchanges are in flight. The repeat of an Unproved piece is often shorter than a piece, and passed for such a write. Nothing can lengthen it, and all new bytes wait behind it.
It now leaves at once. The engine's tests keep their own window full, and so never met this.

| 30 MB | Before | After |
|---|---|---|
| Wi-Fi that loses 0.5%, at a load near 30 | 10.1 to 11.5 s, on other days | 8.4, 8.7 and 9.0 s |
| The same, on a busier machine | 12.3 and 18.0 s | 9.0 to 11.9 s |
| 4G, with the changes below too | 78 to 85 s | 67 s |

## A policer dropped a whole window

The window grew by all that came through. The policer's bucket passed 370 cells, and it dropped the next 380. The standby then sent 80 more, at the same rate.

| Virtual, 4 MB behind 2 Mbit/s | Unproved behind a deep bucket, kB | Of TCP behind a shallow one, `echo` |
|---|---|---|
| Before | 520 to 800 | 66% |
| A rest during the search closes the window | 520 to 700 | 66% |
| That, and a window of 32 cells and half of what came through | 260 to 340 | 49% |
| That, and the policer is measured by a spell's best start | 260 to 420 | 54% |
| **The same, with the old growth up to 80 cells, and then two fifths** | 270 to 390 | 69% |
| The same without the best start | 270 to 360 | 65% |

A small overshoot loses too little to show a policer at once. It then shows among the resends, which take its rate unseen, so the estimate was a quarter of the truth and stayed so for 20 s.
Trying twice the rate after 4 s, and not 8, won back nine points, and spoiled one more in a hundred.

On real processes, seven runs before had 9% to 16% Unproved, and took 23 to 59 s. Five after have 6.0%, 7.3%, 9.0%, 11.0% and 11.3%, and take 23 to 28 s. So the aim of 10% is met in some runs only.
By calculation, the slower growth costs a fast link two to four RTTs. With a half in place of two fifths, the first 4 s at 200 Mbit/s carried 5% less, and real Wi-Fi showed no difference.

## A mobile link passed for a slow one

One real upload over 4G fell to five cells a second, and stayed there. Its first rest came while the rate was still 45, with over a fifth spoiled. That is the sign of a slow link which questions crowd.
The rate then could not rise until fewer were spoiled, but jitter spoils as many at any rate. On virtual time one start in 32 did the same.

| The rate rises no more | Worst of 32 starts over 4G | 0.5 Mbit/s: of TCP, Unproved |
|---|---|---|
| While over a fifth are spoiled | Under 1% | 18%, 24% |
| No such rule, and no cut | Not run | 0.1%, 95% |
| For 20 answers after each cut | 6% | 16%, 30% |
| For 50 | 1% | 18%, 25% |
| **For 8, and twice as many after each further cut** | 6% | 17%, 26% |

## The outbox ran out of sessions, and of files

An item takes 1.9 s to arrive, and then up to 3 s for the log's word. So 80 sessions passed only 16 items a second. There are now 100.
That is as many as fit 1,024 open files: the peak was 754 before, and is 947.

With 256 files, which is what macOS gives a program, the outbox stored 44 of 200 items, and blamed the disk. A reporter's commands now raise their limit, and it stores all. That was tried on Linux only.

200 items took 19.4 and 21.8 s before, and take 18.6, 18.9 and 19.8 s, which is within this machine's noise. The first 21 take 6 s, as the room grows, and the last waits 4 s.
More needs a quicker word from the log: a question waits for the check under way, and then for its own.

## What stays

**Wi-Fi in 7.5 s.** Its 31,700 cells take 6.2 s of the link. The rest was traced as follows.

| Step | Seconds |
|---|---|
| The hash, a circuit, and the session's opening | 0.3 |
| The stream, and the offer, whose key waits for the log | 0.3 |
| What the search for the rate costs | 0.45 |
| The last lost piece, the last keys, and the inbox's check | 0.9 |
| The disowned anchors, and the closing count | 0.25 |

Sending pieces behind a first offer would save 0.25 s, and asking the log beside the stream's close 0.06 s. Neither was built, since together they leave about 8 s.
Letting the pacer make up 3 ms of a late timer, and not 1 ms, gained nothing that three runs could show.

**4G with under a sixth Unproved.** It is now 20% of what is sent, which is 25% of the file. These were tried on virtual time with 21 ms of slack, on four or eight seeds. The file needs about 19% of TCP's rate to be in time.

| Variant | Of TCP | Unproved |
|---|---|---|
| As it is | 27% | 22% |
| A reply that came late gets its question at once | 25% | 25% |
| The same, and that question wants no answer | 24% | 24% |
| Fewer questions | 25% | 23% |
| Pieces shrink for lateness, as for loss | 24% | 21% |
| Shorter cues, and fewer answers | 23% | 20% |
| At most 800 cells a second, shorter cues, and pieces of two cells | 18.5% | 15% |

A radio that keeps order delays a packet by the worst of its neighbours, so each added question costs more than its haste gains. The last row meets the share by giving up a third of the speed, and then misses the time.
An Unproved piece exposes no content, so the speed was kept.

**The wait after many stalls.** After 18 s in which no circuit served, 24 of 80 runs waited over 10 s, and the longest 38 s. The pause ends first, and then the chooser's back-off of up to 26 s, give or take a half, is the wait.
Messages share both, which bound what a detour exposes and what a crowd costs. A shorter wait for bulk alone needs a way to tell a stall from those, so none was built.
