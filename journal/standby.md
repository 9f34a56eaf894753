# One estimate, one budget and a standby

**Problem.** About ten mechanisms answered "this circuit is late or full", each with its own constants, and all assumed under 2 ms of jitter.
On a mobile link ordinary jitter looked like a queue, four lost cells burned a circuit, and a dead relay cost a rebuild while offers waited.

**Now.** A circuit has one estimate of slack and jitter, and one state: fit, or being probed. A new circuit, a late one and a silent one differ only in
where their score starts. The score is probes in time less late ones, which needs no model of the jitter. One debt paces all tries.

A standby was built after two round trips when these were measured. It now waits for thirty, to spare a cold start. All figures are single runs of the simulator, which has no CPU limit, unless they say otherwise.

## The standby against rebuilding

Rebuilding is the same code with the standby switched off, so both have the short time-outs and the retries.

| World | | Rebuild | Standby |
|---|---|---|---|
| `fenwater-internet` 0.2, the clients that can be served | Offers held, p99 | 436 ms | 0 |
| | Proved, of 113,399 | 105,896 | 105,797 |
| `deaths` 0.1, half of those clients | Offers held, p99 | 102 ms | 0 |
| | Offer to saved at p99, for those whom the relays' deaths hit | 2.8 s | 2.2 s |
| | Set-up and control packets a round trip | 6.18 | 6.46 |
| `surge` 0.1, two runs | The story's Proved | 66,214 and 27,620 | 54,522 and 33,857 |

So a standby buys time and no proofs, for about 2% more packets. It was chosen. In a surge the runs disagree, but a shed client that jumps to her standby
passes admission by, and having none while the route is crowded did better than either in the second run (35,000 and more).

## What each part is worth

| Removed | Cost | |
|---|---|---|
| Taking the standby whenever it has more slack | None, over three runs (105,625 Proved against 105,632) | Removed |
| Pacing a backlog | In `surge`, 5,372 Unproved against 3,760; in `storms`, 2.5 times the `Busy` refusals | Kept |
| Sitting out a queue | In `surge`, 4,499 Unproved against 3,760, and 43% more switches | Kept |
| Holding payload after a surprising miss | In `storms`, 3,640 Unproved against 3,091 | Kept |
| Fading | 0.2% of proofs in 60 s of small messages, which is noise. It is for long sessions and files. | Required |

Guards' strikes and the short list of dead relays stay for what they prevent, and were not measured. Not asking after replies through a shedding relay went unmeasured too.

## What went wrong

- **Waiting 3 s when every circuit is silent**, on the guess that it is her own link. When a hosting site died, both entries often had. Building a third circuit
  meanwhile took the offers held over 300 ms from 1,252 to 253.
- **Short time-outs collapsed a cold start** at scale 1 on real processes: nothing was Proved. The simulator could not show it. Builds that were only slow were abandoned
  and repeated, and a plan asked for again after 250 ms tripled a busy planner's work. Time-outs now lengthen together.
- **A burst of eight times the load still proves nothing** on 8 real cores that were three quarters busy, and the rate took 35 s to come back; after a 2 s freeze, about 20 s.
  Nothing admits payload by CPU. After 45 s without the directory it took 2 s. Late answers have lengthened time-outs since, and that was not measured again.
- **A query can overtake a held cell**, which then reads as lost. The old 300 ms hid that. A status that was itself overdue is not believed the first time.
- **Fading must match an outside count exactly**, since an early stop turns fading on early. Where the order or size of round trips is not known in time, the count is
  rounded up, and its stop is not one of the two. The same three relays in two orders share a count, and are treated so too.

## Claims

Gathering until half a second after the reply took a client's packets a round trip from 16.1 to 14.0 at one a second, and from 12.9 to 8.6 at twenty, in the client's own tests.
Letting the saved notice wait for a reply was not built: a slow client seldom has one in time, and a fast one's runs are already long.

## What a relay could feign

An entry can feign any jitter or loss. So the client believes only so much jitter on its first stage, and at most 5% of loss on its own link.
An exit could feign an instance's silence, so a second such silence soon after the first counts against the relays.
