# One schedule for all that rides

**Problem.** Payload needs 8.5 packets a round trip, and the aim for all kinds is 10.5, with receipts still told of within 2.1 s. Claims, notices and leases each had rules of their own,
tied together by a flag that meant "a request was handed over in this turn". And a slow log drew repeats, and then probes.

Figures are from the simulator unless they say otherwise: `peak` at scale 0.03 on Tor's sites, seed 7, one run each. The rules were chosen on that world.

## Where the cells went

A throwaway build counted the cells that carried no payload, for each round trip sent. Each crosses four links, but a question or an answer at a landmark two.

| Cells | Before | After |
|---|---|---|
| Runs of claims | 0.199 | 0.186 |
| Saved notices | 0.215 | 0.199 |
| Leases alone, both ways | 0.061 | 0.033 |
| Plans, both ways, some now with a lease on board | 0.040 | 0.043 |
| Questions and answers, from a tenth of the clients | 0.384 | 0.335 |
| **Packets that are not payload, set-up or survey** | **3.29** | **2.94** |
| Reply to saved at p99, s | 2.08 | 2.03 |
| The same on measured pings | 2.20 | 2.03 |

## The roofline

A claim must go up and its notice come down within 2 s. Both are free only if two more requests follow in that time, and half the load comes from clients who send under 2.5 times a second.
A model with Poisson senders at that world's rates, a gathering of 1.6 s and a service that takes no time:

| Claims ride from | Packets for claims and notices | Signatures a round trip |
|---|---|---|
| At once | 1.33 | 0.78 |
| 0.8 s | 1.38 | 0.35 |
| 1.2 s, as before | 1.49 | 0.29 |
| Never | 1.82 | 0.26 |
| The best for each rate, counting packets alone | 1.27 | 0.62 |
| The best for each rate, with a signature at half a cell | 1.39 | 0.31 |

So no rule of this kind gets under 9.8 packets, before leases, probes, the survey and the servers' calls. 10.5 in all needs a later receipt.
I had hoped for a packet from riding sooner. It gains a tenth of one, and a signature costs the client and the log about what half a cell does.
A light sender does best not to ride early at all: the request that she rides on makes a claim of its own, which then needs two more cells.

## What was built

- Every message has a window, and the circuit says whether any cell is about to leave. So claims and leases also ride on probes, on requests for plans, and on a request that still waits for its cue. That is where the leases' gain came from.
- A claim has one time by which she is to be told, and the circuit's RTT is taken off it. Far clients had set the p99.
- A sender whose usual gap is under 0.64 s rides for four gaps, up to 0.8 s. With that limit at 1.6 s, one at a message a second saved 0.3 packets, and her runs fell from 2.06 claims to 1.88.
- After a queue, all waits added up to 4.1 s, which made Proved round trips miss the 4 s that count as in time. They now add up to 3.2 s.
  Each Unproved round trip had a run and a cell of its own, which in a burst were half of all packets. The first still leaves at once, and those of the next second [share a cell](#a-kill-after-a-queue).

## A kill after a queue

At first those later claims shared a run, and so waited up to a second to be signed. A diversion looks like a queue, so a client that was killed soon after one lost a fifth of its Unproved claims, where signing at once had lost a sixteenth.

| Option | |
|---|---|
| Sign at once, and sign a longer run in its place as more come | Not built. An old disk could send both, and the log knows a repeat only by its run. |
| Keep unsigned claims on disk | Not built, for the same reason |
| **Kept:** sign each at once, and hold the runs | Up to six share a cell, one place in the window, one share of the budget and one copy of their context. |

It costs a signature for each Unproved round trip, as before the thrift. In `peak-burst` at scale 0.01, on a machine of 7,000 packets a second, control packets for each round trip sent went from 8.45 to 8.53 on seed 3, and from 6.39 to 6.07 on seed 4.
The test checks every 10 ms that each Unproved claim has been handed to her store. The share that a real kill loses was not measured again.

## A slow log

The endpoint dropped a repeat of a run that it was still saving, in silence. So the client repeated it again, took her circuit for silent, probed it, and held her payload. Any one notice then let eight runs out at once.

The endpoint now says that it still has the run, and she waits twice as long as that has taken. After runs have come to nothing, each one that is saved lets one more out.
In the client's rig at 3 messages a second, a log that took seconds got 51 runs in a minute where a prompt one got 52. The cells on her link rose from 2.06 a round trip to 2.47, mostly since a notice that is late takes a cell of its own.
The earlier rule was not run in that rig.

## Not built

- **Larger runs while the log is slow.** It would lower the log's load, and not just hold it. But claims would stay unsigned for longer, and a kill would lose them.
- **Letting a late notice wait for a reply.** If the client asks for that, the wait feeds her estimate of the log's time, which then never falls. The endpoint could do it alone.
- **Sending claims by her first landmark,** which halves their packets. That landmark would then know both her key and her entry.
