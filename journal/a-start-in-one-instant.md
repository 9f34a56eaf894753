# A start in one instant

**Problem.** When 30,000 clients started together, nothing was proved for 21 s, and a quarter of the rate after 32. [Pacing alone](after-the-crowd.md#a-start-in-one-instant) had gained 5 to 10 s.

**Decision.** A second circuit races the first only after a prompt challenge. A crowd spreads its later steps by the queue that its first circuits made, sits that queue out on the circuits that it has, and puts off its contacts.
Only clients changed. **The aim, half the rate by 5 s and 90% by 10, is missed by far:** at full size, an early form had half after 24 s.

## Method

`a-start-in-one-instant.patch`, on `50bc4d80`, has the harness and every variant. It counts what clients send by cause, and puts all packets through four cores. A new create weighs five packets, and the anchors' survey nothing.
It forgives 3 ms of backlog, since its packets take forty times as long as real ones. It has no cost for the clients' or the endpoints' own work.

The worlds are `peak-cold` at scale 0.05, with 750 of its clients and no events. **A** is seed 1, on real sites and measured pings, and **C** is seed 2, on drawn ones.
The machine carries 11,000 packets a second and the planners answer 150 requests, which is what the full-size machine has for as many clients. With no limit, A proves about 345 a second and C about 510.
*Returning* clients were killed together 3 s before. Each figure is one run, on seeds that were tuned on, and variants that should be alike differ by 5%.

## The floor

| For each new client | Floor | Before, with no limit | Before, on the machine |
|---|---|---|---|
| Circuits, and their packets | 2, and 16 | 2.3, and 19 | 4.2, and 55 |
| Key agreements, counting both ends | 32 | 37 | Up to 67 |
| Plans asked for | 1 | 5.0 | 7.2 |
| Contacts, in kB | 0 | 11.4 | 13.6 |
| Challenges and their answers | 0 | 38 | 92 |
| All packets but payload in 30 s | About 55, and 45 for claims | 254 | 354 |

These counts are of all 1,500 clients of A, on twice the machine. The floor is two creates, a plan, a lease, a probe and a session's opening. With the creates' weight that is 87 packets, or **6 s of the relays' cores with no payload at all**.
A calm day takes 70% of those cores, so they have about a third left once it runs. So 90% by 10 s needs the floor itself. It also needs every client to do without scouts, and over half ask for them.

Contacts were the largest single cost. They are picked for each instance, so they nearly always name strangers and are then fetched a second time, with their proof. At full size that is about 100 packets, by a count of bytes.

## What each change gives

In time a second, by 5 s, and the sum over 30 s.

| New clients in C | | |
|---|---|---|
| Before | 0, 0, 0, 0, 0, 24 | 121 |
| All changes, in the form that the next rows vary | 39, 77, 266, 446, 471, 483 | 8,924 |
| Without the challenge before a second circuit | 0, 0, 0, 48, 307, 424 | 3,900 |
| Without the waits | 0, 12, 158, 294, 430, 469 | 6,826 |
| With contacts fetched as before | 0, 21, 212, 368, 416, 463 | 7,410 |
| Without sitting out the queue on a new circuit | 35, 67, 241, 403, 434, 455 | 8,186 |
| With a first roll call of 12, and not 6 | 26, 68, 245, 371, 464, 472 | 8,242 |
| With waits that do not depend on her offers | 24, 136, 310, 395, 485, 498 | 9,247 |
| **With four offers to halve her wait, and not two, as kept** | 37, 103, 371, 464, 485, 499 | 9,802 |

| Returning clients in C | | |
|---|---|---|
| Before | 0, 0, 0, 0, 0, 13 | 65 |
| All changes | 7, 54, 219, 447, 487, 477 | 8,470 |
| Without sitting out the queue | 0, 2, 78, 232, 309, 311 | 4,669 |
| With a first roll call of 12 | 0, 0, 0, 3, 190, 321 | 2,580 |

In A the sums rose from 298 to 7,464 for new clients, and from 36 to 7,835 for returning ones. Waits that do not depend on her offers had 6,662 and 6,603 there, so the busiest still go first.
The weight of all that is not payload fell from about 430 packets a client in 30 s to about 200.

The challenge and the later contacts alone gained nothing (155 against 298 in A). The roll call that followed doubled the first queue, every circuit was given up at 4.5 s with its answer on the way, and all dialled again.

The code that was kept was not run in the harness. It lacks the first two rows of the next table, and its first roll call is to six beside those that she has already challenged, about eight in all.
A call of eight gave returning clients 8,863, against 9,431 for six.

## What did not help

| Tried | Sum, against that without it |
|---|---|
| No lease until she has a plan | 8,924 against 9,508 |
| A returning client goes back to the bureau that a planner picked, and so keeps her head start | 8,470 against 8,704. It would spare a lone command a plan, which was not timed. |
| No pings of the hops beside a first probe | 9,314 against 9,605 |
| A wait before each round of scouts | 9,314 against 9,376 |
| Those who have scouted ask as ones who can wait, and the refused wait longer | 6,236 against 6,404, in A |
| Spreading over 6 times the queue, and not 10 | 8,825 against 9,314. At 15 and 25 times it was about 8,300. |

I expected the most from serving the busiest first, since a tenth of the clients send half the load. But what they have stored up then leaves while the rest still set up, and a queue of 5 ms spoils both.
I also took the hops' pings for a cause, until the harness forgave short backlogs.

## Full size

One run each of an earlier form, `peak-cold` on seed 8101, in thousands a second by 5 s: 0, 0, 0.8, 2.6, 9.1, 15, 18, 19, against 0, 0, 0, 0, 0.3, 2.1, 5.2 before. Hops were 1 to 3 ms late, where they had been up to 450.
That form had the first roll call of 12, and fetched contacts at once unless her first circuit was late. A long list now waits for her first plan in any case.

## What it costs

A lone command is no slower on virtual time. On real processes and a very busy machine, `bench/commands.py distances` took 331, 1,081 and 385 ms, against 453, 1,162 and 364 before, in one run each.
By itself the change took the holds of the twin of twice the load to 4.4 s at p99, past that test's 4. It was kept together with the change that lets stale offers give way.

- Where her first relay is dead, the second circuit leaves one short round trip later.
- If the first 12 to 18 volunteers are all gone, the rest are called after 3.6 s, and not 1.8.
- A client in a rush waits up to 30 s for a step, and one with little to send waits longest. Her offers are refused as `PlannersBusy` meanwhile, or held as ever.
- A lone client waits too if relays answer her over 200 ms late, and the delay then changes.
- A command that ran in a rush has not renewed its contacts. A running client renews them within 30 s of finding a relay dead, and no longer at once.
- It adds a mechanism and seven constants, and removes none.

## What stands in the way

- **Control cells.** At full size they filled the relays' cores from 10 to 20 s, at 250,000 a second with almost no payload. That is more than the simulator's clients send, and it was not traced on real processes.
- **A cliff.** A create is given up after 4.5 s, even while late answers show that it is only queued. A first wave that takes longer is all sent again, which is the last row for returning clients.
- **Nothing closes the loop on short queues.** The spread is set once, from a long queue. One of 5 ms spoils proofs, and only the advised limit answers it.
- Planners still give turns by their own pace, and relays still admit by their uplink. Neither was changed.
