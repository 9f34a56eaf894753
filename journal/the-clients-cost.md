# What a client's round trip costs

**Problem.** At full size a client took 158 to 195 µs for each Proved round trip, against an estimated floor of 40. The profile was flat, and the guess was cold caches: 30,000 engines share a few threads.

## Counting

`a_steady_load`, an ignored test of the engine, sends 2.5 messages a second for ten minutes on virtual time. Callgrind counted only inside `Core::{offer, receive, advance, transmit}`, in the development profile.
A whole simulated world is too slow for callgrind: its clients had not started after five minutes.

| For each round trip | Before | After |
|---|---|---|
| Turns | 2.17 | 2.17 |
| Signatures | 0.37 | 0.37 |
| Instructions | 185,000 | 119,000 |
| Of those, signing | 94,000 | 37,000 |
| Sealing its request, with valgrind's narrower vectors | 20,000 | 20,000 |
| Lines of code fetched, with a cache of 32 KB | 3,760 | 3,500 |
| Lines of data | 1,280 | 1,320 |

Two turns are the least, for the offer and the reply. The signatures follow from [telling of receipts within 2 s](one-schedule.md).

| Change | Instructions saved |
|---|---|
| AWS-LC signs, where it is linked anyway. The offline verifier still has no C library, and a test shows that both give the same bytes. | 57,000 |
| A lease remembers the circuits that it has vouched for. That was asked 13 times. | 2,300 |
| The circuit in use is the one for control messages, without a search. That was asked 13 times too. | 2,100 |
| An extra is written in place. | 900 |
| Calls, taking back and closing spares end at once if they have nothing to look at. | About 4,000 |

## Cold caches are not most of it

[A patch](the-clients-cost.patch) times the same turns. Before each it can flush all of the client's data from every cache and evict the TLB, while another client keeps the code warm.
Each turn's least of five times counts. These are medians of 12 alternating runs on a very busy machine, in µs a round trip. Single runs were up to half slower.

| | Warm | Flushed | Flushed, and fetched ahead | With more fetched ahead |
|---|---|---|---|---|
| Before | 25.7 | 40.3 | **38.8** | 38.9 |
| All changes but the signing and the extra | 22.9 | 38.0 | 37.1 | 32.7 |
| All | 20.1 | 34.0 | 29.0 | **28.1** |

So the engine went from 39 µs to 28. Fetching the outbox, the flights and the like ahead was quicker in 31 of the 36 runs, so it was kept. A refused offer no longer fetches anything, where it fetched about 12 KB.

The guess was mostly wrong. Even with all its data in memory the engine took a fifth of the 195 µs. In that profile signing, which hardly depends on the client's data, took about 2.4 times as long as it does here.
So the full machine is that much slower at everything, probably since both threads of each core are busy. Of the rest, the kernel is 18%, handshakes about 5%, and the lab's own offers and checks about 7%. A third of the offers were refused, and their clients still dial and ask.
These changes should save a tenth to a seventh there. That was not measured.

## Not built

- **Skipping the steps that have nothing to do.** They are about 18,000 instructions now. [Short turns](short-turns.md) tried it, and each new step needed a matching condition.
- **Smaller state.** A turn fetches about 18 KB, of which the core is 6.6 and each circuit 2.5. All the coldness is worth 8 µs.
- **Fewer packets.** No rule for claims gets under 9.8 before leases, `echo` and the survey. That needs a later receipt.
