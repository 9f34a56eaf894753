# Pacing bulk

**Problem.** A relay's queue spoils proofs at a few milliseconds, long before it drops a cell, and four Unproved round
trips end a circuit. Control by loss would find the limit by sending Unproved bytes. Claimed capacity alone won't do
either, since relays lie and are shared. So the pace is capped at half the claim, and follows delay below that.

The signal is the least time of three pieces, against the best that any piece has had on the circuit. A piece's time is
its worst cell's, so a probe would be the wrong base: jitter alone would look like a queue.

## What failed

**It never recovered from a stall.** Each rise is sized so that overshooting builds little queue before it is seen. That
makes slow paces rise slowest. On a machine with a load of 94 on 32 cores, stalls took the pace to its floor of 32 cells
a second, where it rose 1% every three seconds: 5.5 MB in five minutes. The floor is now an eighth of the starting pace,
and below that start it rises at least 10% at a time. A delay that stays at the floor becomes the new base.

**It overshot.** The first guess was that a queue shows within two changes of pace, and the pace went on rising while
one built. The test's model has a 40 ms circuit whose relay claims far more than it has:

| Real capacity, margin | Version | Capacity used | Longest queue |
|---|---|---|---|
| 2,500 cells/s, 40 ms | First | 89% | 43 ms, past the margin |
| 2,500 cells/s, 40 ms | Rises half as large, and none once a queue shows | 92% | 27 ms |
| 2,500 cells/s, 12 ms | The same | 92% | 7.7 ms |
| 6,000 cells/s, 12 ms | The same | 86% | 7.8 ms |
| 12,000 cells/s, 100 ms | The same | 83% | 31 ms |

**It slowed down for stalls.** A 200 MB file from Madrid sometimes left a few hundred kB Unproved. The pace's own queue was
not the cause: with 21.5 ms allowed, pieces took 15.3 ms at the median and 17 ms at p99, and a run on a quiet host lost none.
The losses came in runs in which a sleeping thread beside the test woke 5 ms or more late.

But the pace made them worse. A stall spoils every piece in flight, and a slower piece is in flight for longer, so each cut
invited the next. With every relay frozen for 100 ms about once a second, 27 MB took 392 s. And the window allowed 60 ms and
three pieces beyond the RTT, which all left into the stall. The test's model sends 200 MB (means of 20 seeds; seconds, then
late pieces; `cargo test -p alibi-transfer stalls -- --nocapture`):

| Version | 12 ms every 10 s | 12 ms every second | 100 ms every 10 s | 100 ms every second |
|---|---|---|---|---|
| Any late piece cuts the pace | 48, 16 | 157, 267 | 50, 75 | 218, 797 |
| A window that follows the wait for replies | 48, 15 | 170, 280 | 49, 29 | 258, 606 |
| No cut after three pieces that met no queue | 46, 13 | 81, 195 | 48, 63 | 87, 678 |
| **Both** | 48, 17 | 81, 195 | 49, 31 | 93, 367 |

Real processes agree, through much noise from their host. With those 100 ms freezes, 20 MB took 11 and 14 s and lost 43 and 59
pieces, where the old pace had lost 65 of its first 239 after a minute. With 12 ms freezes the runs overlap: 9 to 13 s against
10 to 31 s. In the host's worst minutes both versions sank to the floor, since steady jitter looks like a queue.

A first draft forgave a late piece after any Proved ones. A relay a little too slow could then have ended circuit after
circuit without the pace ever falling.

## What is left

A file from Madrid does not reach its ceiling, which allows 39 s, on a busy host. Two runs of `tools/bench-transfer` on 16 shared cores took
75 s with 24 round trips Unproved (load about 26), and 97 s with 11 (load about 60). The first guess was that the time goes on climbing
back from 2 MB/s, since every fourth Unproved piece costs a circuit. But the slower run lost fewer circuits. Jitter that looks like a queue
is the likelier cause, and was not confirmed. Carrying the pace over to a new circuit, or tolerating more delay, would be faster, but would
hit a relay that claims more than it has too hard, and so trade time for Unproved bytes. Neither was built.

Never-twice from Madrid to Paris does badly: a 20 MB file took 110 s against a forecast of 12, with 74 of 618 round trips
Unproved on their legs, on a machine that stalled for up to 26 ms meanwhile. A download in a quieter minute still lost 45
of 1,057. The pace sees only the whole round trip, not the legs' limits. The circuit's burst of 8 cells was a suspect, and
[turned out](timing-round-trips.md) to be much of the cause.

A relay that really carries less than the starting pace, but claims more, spoils pieces until the pace has fallen or the
circuit is stopped.

## Loss

One lost cell spoiled a piece of 32 and cut the pace, so 50 MB at 0.5% loss each way went 19% Unproved, and at 2% never arrived. A round
trip's size now follows the measured loss, and only delay slows the pace.

Smaller messages to the inbox would each have cost a TCP connection and a sync, a thousand times a second, and changed its marks on disk.
So a file goes in a stream, and the size is decided in one place for files and the proxy.

`tools/bench-transfer`, 50 MB, on four cores of a busy machine, one run each:

| Version | Loss | File | Unproved | Download | Unproved |
|---|---|---|---|---|---|
| Small round trips, 256 in flight | 2% | 0.81 MB/s | 4.3% | 0.79 MB/s | 3.9% |
| **1,024 in flight** | 2% | 2.0 MB/s | 4.1% | 1.9 MB/s | 4.3% |
| The same | 0.5% | 2.5 MB/s | 2.8% | 3.7 MB/s | 1.6% |

With 256, a new circuit's window filled before its first loss was noticed. Losses were then counted with no proofs between them to fade
the count, and each circuit stopped after about 260 round trips. With 1,024, 15 MB at 2% stops 10 circuits and not 51. That many is the fading
rule's own doing, at 4% of round trips Unproved.
