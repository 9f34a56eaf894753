# Sitting out a queue

**Problem.** In an hour at full load, the loss of 5% of the relays took the rate to nothing for most of a minute ([overload](overload.md#the-hour)), although the
back-off had ended the collapse from a cold start.

**Cause.** Counting the packets of one rebuild gave about ninety, and four handshakes: a dozen round trips, which is a dozen seconds of an average client's
traffic. Any delay that is common to the network makes every client spend its four Unproved round trips and rebuild. With 30% of the machine to spare, one rebuild
each takes 40 s, and the new circuits fail their probes meanwhile. The back-off cannot help, since it begins only once the circuit is gone, and a client that has
proved for half an hour has earned two tries with no wait. Stopping the lab's wire for 0.4 s showed it in a short run.

So the cure is to keep the circuit. P6 lets a count only grow, so payload must stop at the first clear miss, before the count is spent. A client cannot ask whether others are
late too, but it can see whether its own lateness changes: a queue's does, and a detour's does not.

## What was tried

`fenwater` at scale 0.45 and 1.8 times the rate, on 16 cores, which is fuller than scale 1 on 32. The other 16 were compiling. Each figure is one run.

| | After the wire stops for 0.4 s, back to 95% in | 25 s after it stops for 2 s | |
|---|---|---|---|
| Before | 9 s | 75% of the rate | |
| **A lull** | 2 s | 84% | Kept |
| And a silent circuit is kept until another relay answers a challenge | 3 s | 79% | In the history, before "Drop the bystanders" |

Four 8-core machines each ran both builds at scale 0.2, through 2.6 times the rate, the hour's fault, and 3 s of six times the rate. The shares of the ceiling went from 53%, 85%, 73%
and 78% to 80%, 87%, 85% and 86%. Up to two points of that are from new landmark sites, which came in between. Ten seconds after the burst, the rate was at 94% to 100%
of its usual value, and had been at 38% to 96%.

The full hour, on the same seed, then lost a tenth of one second to the fault. That machine was a generation newer than the one that collapsed, so it is no fair
comparison, and the pairs above are the evidence.

With no fault, a hijacked circuit now loses one round trip and not four.

## What went wrong

- **Barring offers after a second of lull.** A client with nothing to send does not probe, so its lull went on after the queue had gone, and its next offer was
  refused. After the hour's fault that gave 14,000 refusals and two further dips. Each offer now waits for a second of its own, and there were 2,800.
- **The lab starved its own servers.** Replicas and planners ran at idle priority on the ends' cores, so in an overload saving paused for 45 to 60 s, and up to a third of the
  offers found no planner. The ends are now kept off a sixth of those cores. At three times the load that halved the pause; the judge takes much of what is freed.
- **The planted bug for P6** was no longer reached, since a lull stops payload before the count does. The bug now skips the lull too, and its test is unchanged.
- **Bystanders** were meant for a long freeze, in which circuits are taken for dead. But the queries, probes and pings of 2 s, about seven times the usual traffic, all arrive
  as it ends, and overflow the wire. They did save a lone client's circuit through a 3 s outage of her own connection, at the price of showing her address to three more relays.

## What is left

A freeze of the whole network for over a second still costs most circuits, and a nearly full machine then needs over 25 s. A queue at one relay that does not know of it now
holds a client for up to 9 s, where she used to leave after four Unproved round trips.
