# Waivers

On measured pings, nearly half of all offers have a policy that no circuit proves. Such a reporter could post nothing. `send --anyway` existed, but it proved no country,
and its message reached no editor. Her other way out was to drop a country, which also allowed its relays.

## Where the waiver lives

| Option | Why not, or why |
|---|---|
| A field of `Policy` | Policies are in signed and stored bytes of every release. And each reader of `policy.never` would have had to remember to subtract. |
| A field of each receipt | A killed client leaves no receipt, and its keys may have left. |
| **A field of the session** | Its opening is saved before any payload leaves. Contexts hold only the rest, so the proof has no new rule, and the log refuses a context that names what its session waives. |

With nothing left, the context's policy is empty, under which no code can judge anything Proved.

Three more choices make silence impossible, and not just unlikely:

- `Content` has a fourth value, `waived`. A flag beside `proved` would have let every script for 0.8.0 call such an item Proved.
- An audit fails for a waived country even if the times happen to prove it. One with no policy holds each receipt to all that its reporter asked, and so fails too.
- The prover refuses to build a circuit with a relay in a waived country. Before, only time kept circuits out of her countries, and the planner's word under `--anyway`.

Areas are waived together, as one flag. Their discs in the statement would have pushed a certificate past 32 kB.

## What a new tag forgets

A waiver gives an item a new tag, and the log cannot tie earlier attempts to it. Since waivers only grow, each earlier key left with a proof of at least the present policy.
That argument fails under never-twice, and for a disowned anchor that only an earlier attempt used. So the statement says whether anything had left (`Past`).
The certificate then counts "at least", fails on any disowning, and under never-twice says NOT KNOWN.

## An item that may have arrived

That argument covers the new tag's certificate, and not the old one's. An editor had an item, its bureau lost it, and the outbox sent it again with all waived. Her certificate still said "all content Proved".

| Option | Why not, or why |
|---|---|
| Tell the log, under the old tag, that the item goes on under another | Her next fetch would renew the certificate, but a copy that she had passed on would stay wrong. |
| No new tag once any piece has left | A large upload whose link worsens could never finish. |
| **No new tag once the cover may have left** | Nobody can open an item without its cover, which goes last. So every item that has a certificate keeps its policy for good. |

The mark is written beside the round trip that asks who the editors still are, so it adds a wait only where two syncs take longer than that.
A home that was put back has no mark, and the first form of the mend would have waived there. So before an item of an earlier program gets a new tag, the log is asked whether it has her word of a delivery. Any other attempt that it has counts as one that had left.

An independent check then got a wrong certificate the other way round. An item left with all waived, her home was put back to its first tag, and it went again on a good link: "all content Proved". Only her home had known of the second tag.
So nothing now leaves under a new tag until each earlier one has a saved session that names the waiver. The log then doubts that tag for good, and a home that has it learns not to replace it.
That is done after the renaming, since a crash between the two would otherwise pass for a home that was put back. A field in the session that names the first tag would have saved the round trip, but changed the log's records and its index.
`send-file` has no such step. It has no certificate, and a home that lacks an upload's record begins another.

**Cost.** A waiver takes one short session more for each tag that it replaces. An item that may have arrived waits until its policy can be proved, or until she posts it anew. So does one that 0.8.0 had begun, which left no mark. `outbox --anyway` takes one more session, and needs every shard to answer.
Left: the log may lack that word, after a kill just as the item was stored, or a loss or prune. If her home is then put back too, nobody remembers the delivery.

## Asking

Her consent for an item covers the asking after it, and only the sending reported what it had waived. `outbox` exited 0, and `replies` missed what its asking for the bureaus had waived.
Every session that only asks ends in one function, which now tells the program. `outbox` and `replies` exit 1 for their own asking, and the page shows it. A command that tends the outbox beside its own work says so, and does not fail for it.

## Finding the least

The planner's refusal names the waiver, and the client decides whether to take it. An engine takes it by itself, with a new session. An item's cannot, since its tag stands for the waiver, so the outbox retags and connects again.

The search puts countries back by halves, and draws a real circuit for each set. One that is kept early can fix the bureau and cost two others, so it starts again from up to four that it left out.
It stops after 64 trials, with the furthest countries tried first, since `--only` would take hundreds.

How hopeful should it be about her first link? 700 clients with several countries each, on 1,500 relays and measured pings, one run each:

| First links are taken to be | Pairs of offer and country proved | Offers refused, of 4,149 |
|---|---|---|
| Lucky, then as below | 52.8% | 19 |
| Hopeful, then as below | 53.7% | 31 |
| **As a forecast takes them, then sure** | 53.3% | 40 |
| Sure only | 52.0% | 14 |
| As chosen, with 1.2 ms to spare | 52.4% | 30 |

The differences are near the noise, so I kept the estimate that forecasts already use.
It is not always the least. For 159 waiving clients with two to five countries, I tried every set of one more country as a policy of its own, and 17 had one that proved. I did not find out why; her pings differ from run to run.

Two wrong guesses:

- I took "no more scouting" to mean sure links. A client who had pinged nothing still got hopeful ones, so the planner refused her and also found that she needed no waiver. She stayed refused for good.
- My first run showed 7,380 circuit switches a minute, against 91. Those clients gave `max_unproved = 3`, which stops a circuit that proves nothing after four round trips. That is her own limit, so it stays. The default count does not apply.

If a plan's circuits turn out too slow, the planner never refuses. The client then runs the same search on a late probe's times.

## What it gains

`peak` with any bureau, measured pings and Tor's relays, in the simulator, one run each. Every client has the default count. The smaller world has seed 11, 60 s and a tenth of each rate, and the larger seed 12, 20 s and a twentieth.

| | 7,500 clients, 855 region sets | All consent | 30,000 clients, 2,790 sets | All consent |
|---|---|---|---|---|
| Pairs of offer and country proved | 37.3% | 50.9% | 44.4% | 56.1% |
| Offers refused | 45.1% | 1.8% | 39.5% | 2.2% |
| Proved whole | 54.2% | 53.7% | 59.5% | 57.6% |
| Proved in part | 0 | 11.2% | 0 | 9.5% |
| Sent with nothing left | 0 | 32.7% | 0 | 29.6% |
| Held, p99 | 422 ms | 408 ms | 594 ms | 586 ms |

The estimate was 45% to 66%. Most who are refused forbid one country, and for them there is no rest to prove.
Whole proofs fall by up to two points, most likely since a client on the edge keeps a waiver where she would have been refused for a while and then proved. She tries afresh only after a rest or a move. Asking for her whole policy now and then, beside the circuit in use, is untried.

Eight hostile worlds with such clients sent 342,885 round trips in the simulator, of which 7,570 were detoured, and none was falsely Proved. Nor was any of 14,667 on real processes.

## Through an HTTP proxy

The proxy's kernel resends unseen. Two things each keep such a round trip from being Proved: the engine refuses unless all is waived, and the connection reports every datagram as resent.
She still tries UDP first, so naming a proxy costs no proof where there could be one. It is an option and no setting, since it belongs to a network and not to her.
