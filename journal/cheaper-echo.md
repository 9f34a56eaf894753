# A cheaper `echo`, and its second of overhead

Figures are from the simulator: `peak-echo` at scale 0.03 on Tor's sites, seed 7, one run each. Half its clients are timed by `echo`.

## The roofline

A lone round trip takes four cells beside its own: a question, the cue, a question after the reply, and the answer to that. The first three are each half of a timed loop, or cause one.
They can be shared only between round trips that fall within the first stage's slack of each other. At 5 a second and 10 ms that is one in twenty, and it spends the slack that a busy machine needs.
The last answer is in no loop. So 14 packets is the floor for messages that come at random, where it was 16.

## The last answer waits for the next cue

The anchor already repeats recent arrivals in each answer. So the question after a short reply asks for none, and the next request's cue reports it. If none comes in 0.9 s she asks, which costs as much as a success saves.

| | Before | After |
|---|---|---|
| Answers from a landmark, for each round trip of any timing | 0.89 | 0.67 |
| Packets that are not payload, set-up or survey | 7.09 | 6.44 |
| The same on measured pings | 7.83 | 6.50 |

Those include [the schedule's gain](one-schedule.md), which is about 0.25 here, and more on measured pings, where most clients are refused. A round trip under `echo` takes about 8.7 packets more than one under `own`, where it took 9.5.
One in seven has no landmark, so its questions cross four links. A landmark for each would save about one more.

**Why it is sound.** No time is made of an answer's arrival. A reply's time runs from its stamp to the arrival of the first question made after it, and that question leaves when it always did.
The answer only reports that reading, under the anchor's key. The bound on a wrap of the stamps uses the anchor's whole clock in that answer, so a later one can only make a round trip `Overlong`. The lease's age ends at the reply's leaving.
Two other changes touch times. A message may use a cue that is two fifths of the slack old, as bulk may, where it was 5 ms at most: the age is in the time. And a reply whose own question was lost has no time past 200 ms, which no proof could have.

**P6.** A verdict comes with the cue of the next request, so before that leaves. Requests that already have a cue are held by the rule for round trips in doubt, which is unchanged.
She asks at once if her own clock shows a late reply or a queue, if that rule holds payload, if the circuit has spoiled two round trips, or if she closes.

**Programs that wait for verdicts** would wait for a cue that only they can cause. So she defers only after offers have overlapped earlier round trips, and stops when offers follow verdicts within 5 ms.
I first meant to go by overlap alone. A program that keeps three in flight always overlaps, and would have stalled for 0.9 s in each round.

**The price.** If a circuit dies in that wait, one more round trip is Unproved. That was not measured apart.

## The second of overhead

On measured pings the p99 was 2,261 ms, and 114 of the 124 requests that were held over half a second were one client's. Her entry could send 85 cells a second.
The pace gives a client 90% of the fifth of that which a relay admits, and keeps two thirds of it for questions. That left 2.6 messages a second, evenly spaced, and she offered 2.8. Others near their rate waited as in any full queue.
So the cause was not the cue. `echo` only cut the rate to a third, and measured pings left few circuits to choose from.

Short messages may now come in bursts of a dozen, no closer than the relay serves them, at a mean that stays under the load at which it sheds.

| p99, ms | Before | Bursts | And also when the rate came from a smaller relay |
|---|---|---|---|
| Reply overhead | 216 | 1,130 | 128 |
| On measured pings | 2,261 | 133 | 133 |
| A request's hold beyond its circuit's median, which stands for the cue | 103 | | 29 |
| On measured pings | 154 | | 32 |

The first form allowed bursts only at or above a circuit's first rate. A client who came from a smaller relay kept that one's rate, and so had none. The last column also has the client's new brakes.
The cue itself is about 110 ms at p99. What is left beyond it is the 22 ms between cells that a link of 0.5 Mbit/s needs, which a question pays too. Nothing but bulk shows that her link is faster.
