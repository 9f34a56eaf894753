# Refusing at the door

**Problem.** On a full machine, replies in `fenwater-uneven` were 5.8 s late at p99, and nearly all of that was offers held before they left. `Busy` refused a tenth.

All figures here are simulated, with one run each. A throwaway build (`0ca94778`) named the state in which each late offer had waited, counted cells by kind, and had a switch for each design.

## Who is held when the machine has room

At scale 0.1 on seed 1, offers were held 90 ms at p99, and `Busy` refused 0.07%. So the seconds come of the full machine.

| Held for over 20 ms | Of 44,247 sent | Why |
|---|---|---|
| Clients on virtual machines | 3,631 | A request under `echo` waits for its cue. While a tenth of the clients do, no p99 of 20 ms can be had. |
| All others | 435 | The pace, or a new circuit after a hijack or a full relay |

On seed 2 at scale 0.05, one client put the p99 at 3.6 s. She offered 26 messages a second, and was left with relays of 300 packets a second.

## The collapse

With `--packets-per-s`, that second world **collapsed on a machine that its usual load fills to only 84%**: it proved 2% of its offers, against 65% with room. Nobody had sped up. The earlier work on [storms](storms.md) had tested bursts.

One short queue makes every answer overdue. Each client then spends her first cells on a query, two probes and pings, and her allowance is never under one cell a second. Most clients usually send less than that. So a queue *raised* the load, until circuits were taken for dead.

## What was built

1. **Draining.** After a queue of over 250 ms, a client that has not sped up sends nothing but messages for ten times as long, up to 4 s.
2. **The door.** In an overload, a steady sender's message leaves within 20 ms or is refused. This replaces the rule that refused the oldest message after a second, and only for a client that had sped up.
   A queue that grows now counts as an overload. Claims leave a cell for the next message, and ride on it.

The tuning used `storms` at scale 0.03 on seed 2. The *full machine* has no events and carries 11,000 packets a second. The *burst* is ten times the load for 15 s on one of 20,000, which is about four times what that carries.

| Full machine | Of offers | Reply overhead at p50 | Held at p99 |
|---|---|---|---|
| Before | 1.4% | 2.3 s | 9.6 s |
| The door alone | 0.7% | 2.0 s | 9.6 s |
| Draining alone | 21.8% | 2.8 s | 9.8 s |
| Both | 23.1% | 12 ms | 2.6 s |

| Burst | Proved and saved in the run | Reply overhead at p50 | Held at p99 |
|---|---|---|---|
| Before | 26,574 | 330 ms | 3.9 s |
| Refusing at once, alone | 23,560 | 1.8 ms | 3.9 s |
| All of it | 23,669 | 2.0 ms | 0.7 s |

## What lost

| Design | Result |
|---|---|
| Draining by a debt of cells, and not by the clock | 30% on the full machine. But the burst stayed at a third of its rate for seconds after its queue had gone. |
| Draining only once it is known to be an overload | 0.3% on the full machine, since the second queue comes too late |
| Draining from 40 ms, a least rate that falls with caution, and an entry's late ping as a queue | 28% on the full machine. But a lone client then sits out detours and hiccups, and several of her tests fail. |
| Pacing everybody's messages in an overload | The same share, with more `Busy` |
| Any later answer that met a longer queue shows growth | One stall of an endpoint passed for an overload, and waiting messages were refused. The answers must now come 50 ms apart. |
| Faster growth while excess is refused | Within the noise |
| Trains for messages of one cell, which the pace keeps 22 ms apart | The 435 above fell to 279, but an unrelated change gave 306 |
| After a death, the first build does not wait for the allowance | In `deaths`, 130 clients were held for over 1 s, and not 159. But a nearly full machine proved 27%, and not 34%. |
| Dropping a drawn route once one of its hops falls silent | 165 clients, and not 159 |

## On seeds that nothing was tuned on

Each cell has the figure before, and then after.

| World, seed | Of offers, in % | Reply overhead at p50, in ms | Held at p99, in ms |
|---|---|---|---|
| `fenwater-uneven` at scale 0.05, 86% full, 5501 | 11.3, **34.5** | 586, **5.5** | 9,372, 4,981 |
| The burst, 5501 | 15.2, **13.5** | 251, **1.8** | 2,654, 811 |
| `surge` at 0.05, 5501 | 62.1, 62.9 | 0, 0 | 6,750, 6,980 |
| 5502 | 66.0, 65.7 | 0, 0 | 6,685, 6,095 |
| `fenwater` at 0.04, 5501 | 67.4, 67.6 | 0, 0 | 6, 10 |
| 5502 | 71.5, 71.7 | 0, 0 | 4, 7 |
| `fenwater-internet` at 0.04, 5501 | 18.3, 18.2 | 0, 0 | 14, 41 |
| 5502 | 19.7, 19.7 | 0, 0 | 12, 10 |

## What is left

- **The burst's run proves a ninth less.** Held messages used every cell that the allowance gave, and those of the last second were served afterwards. The burst averages 54% of its best second, against 70% before and an aim of 90%.
  Its last seven seconds average 89%, and the usual rate is back in about 3 s.
- The nearly full machine proves half of the 72% that it would with room, and falls back now and then.
- The full machine still collapses if it carries 9,500 packets a second, which is about its usual load.
- A client who meets only short queues is in no overload. Her offers still wait for each new circuit, for up to 10 s. So do a crowd's, since [holding them](shedding.md) is part of `surge`'s share.

## A refusal after a stall

When every volunteer froze for 1.5 s, a command's pings could all come back at the thaw, equally late. The planner then blamed her connection, and the command gave up.
The first refusal that a stall could explain is now sat out, and she asks again with new pings. Of 66 timings, 3 had refusals. Of 88, none has now. A true refusal of those kinds comes about 1.5 s later.
Real processes had also given `TooFewRelays`. The rule covers that cause, but the simulator never gave it.
