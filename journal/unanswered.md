# Why requests went unanswered

**Problem.** In `deaths`, about 0.1% of requests got no reply, against an aim of 0.02% beside those that the dead instance held. The simulator replays exactly, so each was traced.
On seeds 1 to 3 at scale 0.05 there were 606 among 434,000, of three kinds.

| Cause | Share of those sent | Now |
|---|---|---|
| A relay died, and she turned to another instance of her bureau, where the retry may not go | About 0.035% | She keeps to an instance that owes her a reply, or that another circuit hears. |
| A relay or landmark died, and no other route proves for her | About 0.005% | Stays. Sending on a circuit that cannot prove would be worse. |
| The request left for an instance that was dead already | About 0.09% | A [warning](warnings.md) later took most of it. |

With real processes, at scale 0.1 on 8 cores, seed 708 left 0.148% with 0.4.0 and 0.089% now. Of its 293 requests, the instance held 11, and 281 left for it after its death. That leaves one.

## The last kind

A client hears of her instance's death only by sending to it, so each of its clients loses about one request. No other process can know that the request never ran, and the word of an exit
that it was never delivered could make it run twice. So only a warning could help, and the traces show how soon it would have to come. The second was [built later](warnings.md).

| She is warned | Would still be lost |
|---|---|
| By her exit, 0.15 s after any of its circuits first sent to the dead instance | 0.044% |
| By her exit, at that very moment | 0.032% |
| Somehow, 0.5 s after the death | 0.038% |
| 0.15 s after the death | 0.013% |

An exit has only two or three clients of one instance, so it learns too late. To reach every client within 0.15 s, the instances would have to watch each other with a time-out under 0.1 s, and
know each other's circuits. Any stall of that length would then set all their clients probing. The report counts these requests apart, and leaves them in the share.

## The waits

| Found in the traces | Change |
|---|---|
| After an instance died she dialled through relays of her contacts and built from her old plan, and both held dead ones | She uses the relays that she has, once. |
| With every circuit silent, she asked for a plan through one of them for 6 s | She dials. |
| An offer that had waited seconds then let its claim gather too | The wait counts, once she is idle. |
| Claims stayed on a silent circuit | They move as soon as another answers. |
| Behind a relay that dropped replies, queries backed off until the request was too old to retry | Only unanswered queries back off. |

Offer to saved at p99 on that seed, for the clients that each fault hit, in seconds:

| | Largest relays | Landmarks | A site | An instance | Both leaders |
|---|---|---|---|---|---|
| 0.4.0 | 8.3 | 4.3 | 8.5 | 5.1 | 2.6 |
| Now | 4.7 | 3.9 | 5.7 | 4.1 | 2.7 |

About 2.3 s of each is a claim's usual [gathering](claims.md) and saving. A site's death was [still slow](dead-routes.md), since she tried one route at a time, many passed through that site, and each failure lengthened her time-outs.

Two more were tried in the simulator and dropped. Giving up a silent circuit's round trips the moment that the standby takes over gained nothing, and made a quarter more retries on lossy links.
Doubting a circuit at the first late notice gained about 0.2 s, but would hold payload up for each lost claim.

## The log's return

While the log was down, each client queued a run every two seconds, and the endpoint queued every repeat. All of it left when the log came back, and the queues that this made spoiled payload.
So a client joined runs that had never left, and the endpoint dropped a repeat of one that it was saving. Here `fenwater` at scale 0.1, on 8 cores, lost its whole log for 20 s. It usually proves about 80% of offers.

| Worst second after the return | Seed 21 | Seed 22 | Seed 23 |
|---|---|---|---|
| 0.4.0 | 70% | 47% | 63% |
| With both | 75% | 69% | 77% |

On seed 5 it was 55% before and 72% after. With only the joining it was 30%, and with only the dropping 19%, in one run each on a host that was not always quiet. At scale 0.12, which fills that machine, an
earlier form of the change still fell to about 50% for 15 s and more.

**The joining was taken out again.** The long search flagged 6 of 521 worlds for receipts that were logged twice, alike. In the one that was traced, a client's disk was rolled back to a moment
when it held a run that was later joined to others. She sent that run, and the log knows a retry only by its run. Readers count each id once, so no audit was wrong, but retries must be idempotent.
No regrouping of claims that are on disk can be, unless the log remembers each claim.

Without it all six worlds pass. The worst second after the log's return proved 76.5% and 76.9% on seeds 21 and 22, where 82% and 79% are usual. That was a release build with the client's allowance, so the joining is not missed at this load.
