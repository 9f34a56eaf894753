# Searching clocks and places

**The problem.** The simulator's search had passed 0.6.0, and yet 0.6.0 had false proofs that people found by hand. The search only ever *stopped* a clock, and every client stood where her settings said.
A search that cannot find the known faults says nothing for a new rule. So it was extended first, and run on 0.6.0's product code.

## What it found in 0.6.0

Commit a5edbd53 is 0.6.0 with the wider search, and no change to the product. `alibi lab search --seeds 60` there sent 2,311,550 round trips, of which 165,829 were detoured.

| Worlds with | Broke a promise | Had a Proved round trip that crossed its forbidden country | Such round trips |
|---|---|---|---|
| Clients' clocks that stop and then leap or catch up, with every town right | 21 | 12 | 46 |
| Clients who are not in their town, or who leave it | 11 | 11 | 7,774 |

The other nine of the first row had receipts whose times beat light in fibre. The second row is no surprise, since 0.6.0 trusted her place by design. The first row is rare: about one in 50,000 round trips of the whole search.
A stop must cover a detour, and the catching up must then fall in her wait before the next cell.

## Choices

- **One model of a clock.** It is a list of bends, with an even rate between them. A stop, a leap, catching up at any rate and a suspend are then the same operation. The former list of stops could only fall behind.
- **A new event, `hurry`,** and not more arguments to `clock`. The search can then put a gap between a stop and its catching up, or make up three times what was lost.
- **Only a virtual client's clock may stop or hurry.** A steady client is suspended instead, which her machine shows. A world that says otherwise is refused when it is read, since its false proofs would be the world's fault.
- **A client never jumps with her address and her circuits while she runs.** The rule allows her 10 km in 30 s, so a jump would give false proofs that no real client can. She jumps with a new address, or while she is asleep.
- **`steady_share` stays,** although every built-in world now leaves it at 1. With it the search stops the clocks of anchors that are not stated steady, and the judge objects if any payload passes one.
- **A clone takes turns with its original.** A second live machine would need a second node of the Earth with one identity. Instead the clone has the address for a while, and the original then carries on with its memory. Two machines that register at once are left to the survey's own tests.

## What went wrong

- The first search on the new rule reported 14 receipts whose anchor was elsewhere. The one that was traced was the simulator's fault: a cell sent to a clone's place was handed to the original 3 ms later. Such a cell is now lost.
- The `stages` world went quiet under the new rule, with 22 round trips sent of about 2,400 offered at the tests' size. Most of its clients had no landmark near enough. Drawing only those for whom landmarks offer a way brought that to 2,019.
- The world in which delay changes sides diverted no payload under `echo`. Its 5 ms hijack took her question, and the request left after it. It now takes the cells that come to her.

## The new rule

`alibi lab search --first-seed 1000` ran at commit 512f1aa7 for 33 minutes, on ten threads of a busy machine. It was stopped after 146 whole worlds, and found no broken promise.

| Round trips | Sent | Detoured | Proved |
|---|---|---|---|
| All | 20,276,953 | 1,796,033 | 15,199,500 |
| Of those, by `echo` | 12,119,119 | 908,494 | 9,424,543 |

Before the worlds were made busier, and their hijacks wider, a world sent 43,000 round trips on average, and 6.5% were detoured. After both it sent 139,000, and 8.9% were.
