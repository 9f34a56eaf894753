# What a client waits for after a death

**The change that this entry arrives at is not in the product.** Its code is commit e045f215. After its last simplification, and a merge with the sample of entries,
`random_loss_does_not_slow_it_and_spoils_little_beside_the_lost_cells` failed. The cause was not found, so it may cost goodput on lossy links.

**Problem.** After a relay or a landmark died, the clients that it hit were held for 2 to 7 s. The aim is 1 s at p99. [Two earlier designs](the-door.md#what-lost) gained nothing, or hurt an overload.

All figures are simulated, with one run each. A throwaway build (`29eba451`) printed each change of a client's state, and had a switch for each design.
A client is *hit* if her circuit falls silent. Her *hold* is the longest that one of her offers waited for its last attempt to leave, so it includes noticing the death.

## Where the time went

This is `deaths` at scale 0.05 on seeds 1 and 2, without hijacks. The waits of over 1 s came to 1,160 s, those that ended in a refusal included. The table has the states that took most.

| She waited for | Seconds | Why |
|---|---|---|
| A route, when none was left | 270 | An unanswered message sits out a refusal for 10 s, on purpose |
| **Her allowance** | 190 | A query and three probes of the dead circuit used it up. The drawn circuit then waited up to 1.2 s. |
| Noticing the silence, and the first probes | 180 | Four time-outs |
| Building and timing circuits | 160 | Many ran through a dead relay |
| A plan, or a lease before building | 60 | The request had gone by the dead circuit, and sat out its time-out |
| A lease, with a fit circuit in hand | 30 | The same |
| Pings to see if she had moved | 30 | Her nearest relay was the dead one, and got its whole 500 ms |

Opening the session again and the debt's back-off were not among them. I had guessed that the planner's stale plans would lead, and they did not.

## The rule

The allowance cannot simply go, since an overload begins with the same silence. So she looks for what tells them apart: a relay that answers a ping within 15 ms of its usual time.
If a later relay is silent, that is her entry. If her entry is silent, it is the next circuit's entry, which she *hails* with one challenge. A slow endpoint lifts nothing, since no relay is silent then.

The tuning used only the hit clients of those two worlds. The *full machine* is `storms` at scale 0.03 with no events, on 11,000 packets a second, and its figure is what it proves in 30 s on seed 2.

| Design | Held over 1 s by relays; landmarks; a site | Full machine | |
|---|---|---|---|
| Before | 87; 92; 16 | 6,031 | |
| Build after one lost probe, in place of the third, with the small mends below | 34; 84; 11 | **123** | No. That build alone gave 84. Builds fail in a queue, and then everybody dials. |
| The hail in its place | 39; 83; 10 | 4,759 | Kept |
| And no probe beside the pings of a silent entry | 40; 84; 9 | 7,309 | Kept: a ping takes 2 packets, and a probe 8 |
| And plans too move to a circuit that answers; short pings after a death; a new plan when every route has a silent later hop | 43; 80; 6 | | Kept, although each alone is within the noise |
| And all relays pinged as soon as the entry answers | 42; 71; 8 | 7,718 | Taken out, see below |
| And a new plan when every entry is silent; drawing again when a hail goes unanswered | 41; 70; 3 | 6,495 | Kept: the relays' p99 fell from 3.7 to 2.6 s |
| As built | 45; 88; 9 | | |

The small mends move a request for a lease to a circuit that answers, stop the probes' back-off once something is heard, and let a repeated message out of the backlog at once.
Dialling beside each doubtful build gained nothing.

**A crowd paid for it.** With all of that, the story in `surge` proved 6.6% less over six seeds. A full relay drops cells and answers the rest promptly, so it passed for a dead one, and each further cell had somebody shed.
Not hurrying on a crowded route left a loss of 1.5%. The earlier pings (last in `d39b061d`) went too, since no route is crowded yet at the onset. That left 1.4% over ten seeds, so their part is not shown.
One run moves by about 3%.

## On seeds that nothing was tuned on

Each cell has the figure before, and then after. The builds differ by other changes of the same day too.

| `deaths` at 0.05, seeds 7301 and 7302 | Hit clients held over 1 s | Median hold, in s | p99, in s |
|---|---|---|---|
| The largest relays | 59%, 47% | 1.4, 0.9 | 11.2, 6.2 |
| Two landmarks | 60%, 46% | 1.5, 0.9 | 4.3, 3.9 |
| A site | 42%, 19% | 0.8, 0.5 | 3.6, 2.4 |
| An instance | 29%, 28% | 0.4, 0.4 | 3.5, 3.2 |

| Share of offers, in % | One seed | Another |
|---|---|---|
| `fenwater` at 0.04 | 77.3, 77.4 | 73.3, 73.5 |
| `fenwater-uneven` at 0.04 | 69.4, 69.5 | 58.1, 57.9 |
| `fenwater-internet` at 0.04 | 25.4, 25.7 | 14.6, 14.4 |
| The full machine | 17.9, 17.2 | 20.5, 22.9 |
| [The burst](the-door.md) | 12.4, 12.8 | 12.2, 12.6 |

The story in `surge` proved 62,188 before and 62,233 after, over four seeds.

**The aim is missed.** A new circuit takes about seven RTTs from the lost request, and ten if it needs a plan, which passes 1 s on any long route. A standby often shares its landmark with the circuit in use.
The p99 is clients who lose several entries at once. Unanswered requests stayed at 0.02% to 0.05%.

## Three things that were traced and left

**`surge` under `echo`.** The story proves 23% of its offers, and 63% under `own`. Its circuits have no landmark, so the first anchor is the endpoint, and the cue and the echo each cross every relay.
That is three times the packets, at relays that are full. With a third of the load, `echo` proves 58%. So no rule of the client's is at fault.
Letting the next cue bring the last echo would save one cell in six. Letting a reply be the next cue would save more, but changes the wire and what the proof pairs. Neither was built.

**Holds in `fenwater-uneven`.** At scale 0.05 on seed 2, 2,675 of 33,095 offers left over 20 ms late. Of those, 2,281 awaited only their cue, which the proof needs, and 322 the pace.
The longest holds were two clients' with documents of 60 kB. One offered more than her pace, which rose by about 1% a round trip, since her circuit had 3 ms of slack.

**The burst.** Its first 0.2 s or so make a queue of 0.9 s, before any answer can show one. Nothing proves for two seconds, and the machine is then nearly idle for two more, so 90% of the peak over 15 s is out of reach.

| Design | Proved a second in the burst |
|---|---|
| Three times the growth after a long queue | 733, against 737 |
| One who has sped up is never cut below her usual rate | 10%, 4% and 9% more, and 2% less, on four seeds. The whole run gained 1%, and a fuller machine nothing, so it was not kept. |

## With Tor's bandwidths

`bench/peak.py deaths` on real processes held offers for 2.2 s at p99 at `fcad5b72`, with 6.8% refused as `Busy`. An earlier build had 0.4 s on another seed, so I suspected the endpoints' advice.
The simulator, where no processor is ever busy, shows the same on seed 2 with Tor's bandwidths: 2.3 s, and 11.9%. Its calm day at that size already refuses 8.2% as `Busy`, and holds offers for 89 ms.

Of 1,669 holds over a second, 882 were one client's, and hers began before any death. She offers 31 messages a second, and both her circuits enter by a relay of 260 cells a second.
One lost cell left her with no circuit for 9 s. She then caught up as slowly as that relay asks, which took 35 s. Another heavy sender waited 8.9 s after her relay died, and was level 12 s later.
So at a tenth of the size, that p99 mostly says whether a seed gives a heavy sender a small relay. Why the new circuits took 9 s was not traced, and the earlier build was not run on this seed.
