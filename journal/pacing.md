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

## What is left

A piece is 32 cells, and one late or lost cell makes it Unproved. Smaller pieces would lose fewer bytes at a stall but
more round trips, and so more circuits, and would need more receipts. No other size was measured.

Never-twice from Madrid to Paris does badly: a 20 MB file took 110 s against a forecast of 12, with 74 of 618 round trips
Unproved on their legs, on a machine that stalled for up to 26 ms meanwhile. A download in a quieter minute still lost 45
of 1,057. The pace sees only the whole round trip, not the legs' limits. The circuit's burst of 8 cells was a suspect, and
[turned out](timing-round-trips.md) to be much of the cause.

A relay that really carries less than the starting pace, but claims more, spoils pieces until the pace has fallen or the
circuit is stopped.
