# Warning a dead instance's clients

**Problem.** In `deaths`, nine in ten of the [unanswered requests](unanswered.md) left for an instance that was dead already. A client learned of the death only by sending, and a retry may go
to no other process.

**The floor.** News of a death reaches a client no sooner than one way along her circuit, about 45 ms on average here, as worked back from the losses. The dead instance's clients send 0.09% of a run's requests each second, so the floor is 0.004%.
Noticing the death adds 50 to 70 ms, or 0.006%.

## The design

| Question | Chosen | Passed over, and not built |
|---|---|---|
| Who notices? | One other instance of the bureau, by beats every 20 ms | Exits, which have too few of an instance's clients to notice in time. Beats to each exit would cost thousands of times more. |
| Whom does it tell? | Only the exits in use, which the beats name | Every relay: up to 200,000 packets for each false alarm. |
| What vouches for it? | The link id, as with a reject | A signature, which costs an exit 50 µs for each forgery. A token would need new state at each relay. |
| What does she do? | Holds payload and probes | Leaving at once would save 0.8 s, and let a 70 ms stall move every client. |

It replaces nothing. She must still find a death by herself when the bureau has one instance, when its instances die together, or when the warning is lost.

## What it gains

| `deaths` | Unanswered, before | After | Less those that the dead instance held |
|---|---|---|---|
| Simulated at scale 0.05, seeds 1 to 6, the warning alone | 0.093% | 0.017% | 0.014% |
| Simulated at 0.1, seeds 61 to 64, not tuned on | 0.091% | 0.019% | 0.015% |
| Real processes at 0.07 on 8 cores, seed 802 | 0.104% | 0.022% | 0.019% |

By itself it took offer to saved at p99, for the dead instance's clients, from 4.2 s to 3.1 s. About 0.012% still leaves for the dead instance, a little over the floor and the noticing.

**Still missed.** On simulated seeds 31 to 34 at scale 0.1 the share was 0.009%, 0.20%, 0.014% and 0.046%. On the second, 578 of 631 passed through one hostile relay that withholds replies and that its clients kept as their entry.
Their counts stop their circuits and pause their sessions, so no retry may leave. The fourth was not traced, and most of its loss is outside any fault. Both had that loss before. With measured pings and any bureau it was 0.026%, mostly after the landmarks' death.

**Cost.** An instance with a payload circuit sends and receives 50 small packets a second, which took about 0.2% of a core. One with none sends nothing. The real run had one false alarm, and nine instances on a machine with 25 runnable
processes for each core had 16 in a minute. Beats end after 2.7 years without a restart, when their numbers are used up, and then there is no warning.

## What went wrong

- **A warning was first treated like any silence.** So in a stall of half a second every client pinged its relays and built a circuit: 207 set-up packets and 984 probes and pings in a small world, where there are now 8 and 412.
  A stall of over 0.8 s still moves all of an instance's clients, where it used to move those who sent meanwhile.
- **An exit could keep her probing for ever**, by following each answer with a warning: 23 times the packets. She now heeds one in 5 s.
