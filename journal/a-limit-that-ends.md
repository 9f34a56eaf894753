# A limit that ends

**Problem.** The limit that [endpoints advise](the-endpoint-sees-the-crowd.md) refused traffic that the network had room for.
At full size `steal` had 15,320 a second, with six cores to spare and 18% of offers refused as `Busy`. Ten seconds after an exodus, hops were on time and 18% were still refused.
With `lab sim --transit-us 6000`, where no processor is ever busy, it refused 8.6%.

**Decision.** An endpoint keeps one figure, the delay that 30% of reporters have, and counts only what is over a *floor*. A client's usual rate no longer falls with a cut.
**In the simulator that mends the limit under slight delays. It does not mend a burst's onset, twice the load, or a host whose stalls are long.**

## What was wrong

- The limit began on delays past half a client's slack, and ended only when few were past her jitter. Any lasting jitter between the two kept it for ever.
- The share multiplied a usual rate that followed what was admitted. So a share under 1 cut again and again, and the rate came back only as slowly.
- After a queue, the share took half a minute to grow out of the limit.
- Five causes were all called `Busy`. Named apart, nearly all of it was the door, which is now `Crowded`. `CircuitLate` is 1 to 7% on a host that stalls. `Busy` is now only the planners' word that relays are full.

## The design

| | Before | Now |
|---|---|---|
| What an endpoint measures | The parts of votes that are late and queued, the cells' rate and their usual rate | One delay, and its floor |
| What steers the share | Growth, haste, recovery, settling and draining times | The queue against one aim, and how long it has been clear |
| Votes | One for each circuit, guests' too | One for each credential |
| A client's memory of a queue | Four timers: 3, 10, 10 and 60 s | When she last met one. She heeds a limit while she hears of it. |
| States of a crowd | In one, full, and packets scarce | In one |
| A message behind a queue | Waits 10 s | Gives way after 3 s, if fresh ones are behind it |
| A steady sender's excess | Waits 0.5 s | Leaves or is refused at once |

The floor follows the delay while there is no limit, and faster after a deep cut. It stays put while the share is steering by that delay. A queue that never lets up raises it only over a minute or so, and a higher floor raises the bar for a queue.

The named constants of the engine's `congestion`, `routing` and `engine` and of `crowd.rs` were 327. This change takes five away. That is a small gain, and some of them are arrays.

## Method

`a-limit-that-ends-room.patch`, on `30dbd864`, makes the constants settable, and has the *room* and the median below.
The worlds are `peak` at scale 0.03 on seeds 2 and 3, for 28 s, with all clients moved to the six largest bureaus. So endpoints have as many clients as at full size. A calm day is 586 a second and 11,000 packets.
Each figure is one run, on seeds that were tuned on. Variants that should be alike differ by about 30 a second, and under long stalls by 60. Trust nothing smaller.

## Options

In time a second, and the per cent of offers that the limit refused. The machine is in calm days' packets.

| | Transit of 6 ms | A fifth stolen in 2 ms, on 2 | A tenth in 5 ms, on 1.7 | 8% in 30 ms, on 3 | Twice the load on 1.45: mean, worst 5 s | Burst on 1.45: worst 5 s, of 550 |
|---|---|---|---|---|---|---|
| 0.9.0 | 265; 8.6 | 363; 11 | 278; 20 | 283; 18 | 650, 593 | 448 |
| No limit | | | 279; 0 | 338; 0 | | |
| A floor and a room | 313; 0.3 | | 279; 19 | 226; 23 | 680, 596 | 425 |
| The same, growing twice as fast to twice the aim | 312; 0.1 | 364; 9 | | | 593, 545 | 422 |
| The median vote | | 345; 3 | 326; 14 | 269; 17 | 683, 566 | |
| No room, and steady growth | 311; 0 | | | | 664, 620 | |
| The lesser of two polls | | 374; 8 | | 219; 16 | 648, 579 | |
| A slow floor above 0.5 | 188; 20 | 303; 22 | 233; 30 | 169; 33 | 683, 570 | 438 |
| A slow floor above 0.8 | 276; 6 | 341; 16 | | | 676, 563 | |

**What was kept is the row with no room**, but for growth that starts slowly and hastens, a slower fall, and no word of a queue without a limit. That exact form did not run on these worlds, for lack of time.
Its small twins did: with a transit of 6 ms the limit refuses nothing, and with a fifth stolen over 80% of the rate is left.

- **A room** was the rate of cells that the endpoint had lately had, which the share was steered to fill. After a start it was far too low, and the limit refused 29% with no delay at all. Steady growth gave 370 a second there, against 269. So it went, and with it any use of a rate that one sender could inflate.
- **The median** is blind to more stalls, but saw the onset later. The small twin of twice the load tipped, and failed its test.
- **The lesser of two polls** gained nothing that repeated, and lost at the onset.
- **Telling clients of a queue at 0.3 of a whole one**, and not at 1, excuses more late messages from their probes. At 0.4 it took a burst's worst 5 s from 423 to 453.
- **Telling them so with no limit in force** raised a false alert in an hour of Wi-Fi stalls, among four reporters. So it needs a limit.
- **The longer wait for claims after repeated queues** was deleted. Without it the twin of twice the load had 256, 197 and 161 on three seeds, against 249, 191 and 159.
- **A usual rate that does not fall** was not shown to gain by itself in these short runs: 449 against 440. A unit test shows what it ends.
- **Refusing the oldest message in place of the newest** seemed to cost the onset a quarter. That is only the second in which an offer is counted.
- **A standing limit of 1.6** again helped the first two seconds, 407 against about 330, and not the worst five.
- **Heeding only after a queue of 12 ms** made a burst worse: 389 against 436.

My wrong guess was that the limit causes most of the loss under stalls. With no limit to the machine and no limit advised, a fifth stolen still leaves only 518 of 586. Late proofs stop circuits, and planners then refuse more as `TooSlow`.

## A calm day that collapsed

With the advice switched off, a quiet host at full size never leaves its ordinary start: 6,400 a second, with 317,000 control cells. So the limit is what ends each start's storm, and a weak one risks a calm day.
An early form, merged with other work, did the same in one start of four: 8,800 a second, and only 6% refused by the limit. That form had a room, and by default the median. The run had no trace, so **its cause is not known**.

In that storm hops are 2 to 4 ms late, and less payload does not shorten it for ten seconds or more. By delay alone it is much like jitter, so the floor may have risen with it.
I tried a floor that learns longer delays only in minutes (`a-limit-that-ends-slow-floor.patch`, and the table's last two rows). Above 0.5 it was far worse than 0.9.0 under jitter, and above 0.8 it failed two tests.

The steering that was kept left its start in three full-size runs of three, as fast as 0.9.0's: 24,000 or 25,000 a second by the fifth 5 s, in both. 0.9.0's has never failed to in ten.
**Three runs do not rule out a rare collapse.** `steal`, `echo`, `double` and `burst` did not run at full size with it. The early form gave twice the load a mean of 25,000 and a worst 5 s of 17,600, against 28,000 and 18,800.

## What stands in the way

- **The onset.** At full size a burst's first seconds had 1,100, 2,500 and 7,500 of 23,200. Those messages leave before any reply can bring advice, and each of 30,000 clients sends at least one. Control cells then rise from 68,000 to 222,000 a second.
- **Twice the load.** At 32,000 a second the relays have one core of 14 to spare. No limit can give 40,000, and cheaper hops must.
- **Long stalls.** With stalls of 30 ms, no limit at all proves more than any of these. Their polls look like a storm's.
  The next thing to try is the part of cells that are payload, which an endpoint knows. It is low in a storm, and higher under jitter.
