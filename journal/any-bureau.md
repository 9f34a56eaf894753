# Choosing among bureaus

**Problem.** Most refusals say that the way to her own bureau passes too near a forbidden country, and another bureau would often do.

The planner could have chosen. But only the client knows which bureaus she allows, which have the service, where her streams are and
whose probes have failed, and the same choice has to move her off a dead instance. So the client keeps one score for each instance.

Simulated `fenwater-internet`, scale 0.1, seed 21, 40 s, as shares of offers:

| Version | Never-once | Never-twice | Requests for plans |
|---|---|---|---|
| Her own bureau | 25.9% | 24.5% | 16,270 |
| Any, asking for each bureau in turn after a refusal | 36.0% | 92.0% | 66,299 |
| **Any, trusting the bureaus that a refusal names** | 35.7% | 92.6% | 17,126 |
| The judge's ceiling for any bureau | 37.8% | 95.9% | |

The chooser is turned to the new endpoint and not replaced. A new one for each bureau would have had new guards and a fresh budget, so
that spoiling her circuits led to fresh entries. The score's constants are first guesses: so near the ceiling, they were not tuned.

Services are not in the snapshot, whose entries are signed and stored. An endpoint's welcome carries four bytes for each, so she learns
them before any payload, at the cost of one circuit to a bureau that lacks hers.

## A dead instance

An upload took 3.8 s to go on. The guess was the second circuit that it takes to condemn an instance which holds her streams. A trace showed
instead that relays' answers to pings did not count as a sign of life, so the client sat out 3 s in case its own link was down.

An upload started again from nothing because each instance had its own inbox. Copying pieces between inboxes would keep them
apart, but triples the disk and needs a protocol between them. The layout must now give a bureau one inbox, which is then a single point of failure.

## A dead shard

Sessions no longer move: [any shard saves any run](stand-in-shards.md). This is how they did.

Moving at once would stop payload whenever the whole log is down, which the outbox otherwise rides out. So the new session takes over only
when its opening is saved. The first version left its circuits at the move, since a context names its session. That would have had half
of all clients build at once, so contexts are now sealed anew, and a round trip in flight ends in the session in which it left.
