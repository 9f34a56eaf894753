# What still holds a client after a death, and where an overload queues

All figures are simulated, with one run for each seed.

## A relay or a landmark dies

The aim is that a client who is hit is held for at most 1 s at p99. **It is not met.** In `deaths` at scale 0.05, on seeds 1 to 3, the longest hold after relays or landmarks died was 2 to 7 s. After an instance died it was about 2 s.
Some of the longest come of the hijacks that run meanwhile. Traces of twenty long holds showed these steps, one after another:

| Step | Takes |
|---|---|
| Her circuit and her standby often share the dead hop. She has drawn the next route, and her allowance holds its build back. | About 1 s |
| The next route passes through the dead relay too, since it was drawn before she knew | 0.3 to 1 s each |
| She dials a bootstrap circuit, and asks for a plan | 0.2 to 0.9 s |
| A round of scouting waits for a relay that does not answer | 0.5 s each |

A dead instance costs 0.8 s of silence, and then a bootstrap circuit, a lease, a build and a probe in a row.

**Tried and dropped** (`2adecfe3`). Once a relay was found dead while others answered promptly, she lifted the allowance, and dropped a drawn or unopened route through that relay.
Over nine faults, the clients held for over 1 s fell from 142 to 118. But the longest hold grew by over a second in four of them, and fell in only two. Why it grew was not traced.

Not tried: asking for a plan while the first new circuit is being built, and ending a round of scouting once most relays have answered.

## Overload

`storms` at scale 0.04 on seed 2 ran on a machine of 30,000 packets a second, with ten times its load for 10 s. It proves about 850 a second when calm. At eleven packets each, the burst is three times what that machine carries.

| | Proved and saved in each second |
|---|---|
| The burst | 173, 457, 895, 1,353, 1,754, 2,055, 1,949, 1,450, 1,912, 2,246 |
| After it | 760, 824, 863 |

So it is back within 2 s, but the burst averages 63% of its best second, where the aim is 90%. The first four seconds lose the most.

This model has one queue for all packets. Only the clients' allowances shed load from it, and they act once an answer is late ([storms](storms.md)). A relay's admission meters only its own uplink, so it cannot see that queue.
Clients now [refuse their own excess at once](the-door.md).
