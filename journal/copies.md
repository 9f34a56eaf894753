# Which cell was the copy

**Problem.** No timing can show that a relay did not copy a cell and send the copy elsewhere, so the judge must follow the payload and leave
copies out. Three times the lab took a copy for the payload, and the judge objected to sound receipts. Each time that had to be told apart from a false proof.

## First rule: the relay says which is the copy

The first long campaign sent 107 million round trips in 50 runs. In two `hostile` runs (seeds 32003 and 38002) the judge
objected to 43 Proved receipts: 29 crossed a forbidden country, 10 missed a waypoint, and in 4 one country carried both
outer legs. The runs kept no history, so the first step was to print every crossing of a suspect round trip, in worlds
that made the suspected ingredients common.

- **A diverted cell that was also replayed.** In all 30 trails the cell had gone straight between entry and exit, where it died for want of the
  middle's layer, while the relay's intact replay went through the middle and completed the round trip. The lab had them backwards.
- **An original that its copy overtook.** The first guess for the four never-twice cases was the same cause, and it was wrong. Starting a hijack
  every 0.15 s showed it: a copy had got its token first and was timed, and the original left a moment later, after the hijack began.

## Second rule: the first over each link

Relays were stopped from both diverting and replaying a cell, and an original that followed a copy over a link became the extra one. The tag
named only the round trip, so with several cells this was a guess.

The second campaign sent 95.5 million round trips, and the judge objected once: `seeded`, seed 34000, a forbidden country crossed. That run kept
no trail, and 24 repeats (50.7 million) gave nothing. Hunting for it showed a second error too. A cell flew 31 ms to an entry that sneaked
meanwhile, and the untagged acknowledgement left from the new place at once, which beats light.

## Third rule: the first to arrive intact

| Option | Why not, or why |
|---|---|
| Number the cells, and keep "first over each link" | The first may be lost or spoiled later. The route would then be spliced from two packets, and need not be one that anything took. |
| Have the ends say which packet they accepted | Exact, but the judge would take the product's word, and the product would carry more of the lab. Turning it down was a mistake: see below. |
| **Keep each cell's tree of ways, and judge the branch that first arrives intact** | Chosen. The wire alone does it: a relay copies its tag from one packet to the next, so the tag can name the step before. |

Cells that go the same way share steps, so a round trip of 64 cells costs about as much as one. A hostile relay marks what it has tampered with or diverted,
and may again both divert and replay. A relay that has moved sends nothing until light has come from where its last packet arrived.

The `flicker` world was made of these ingredients. Objections, of round trips sent:

| World | Second rule | Third rule |
|---|---|---|
| `flicker`, scale 0.015, load 10 | 9 of 547,032; 6 for a forbidden country | 0 of 2,240,942 |
| Seed 34000's world with only its own tricks (replays, early answers, loss, several cells) made common | 1 of 944,561 | 0 of 898,962 |

In each of the four trails that were read, the reply had come back by a straight route, and the hijacked crossing was a further packet on a link
that the round trip had already crossed. Each took too long to have been part of the reply that the client got.

So the second rule gives the very objection that was seen, and that world has what it needs. The one case itself cannot be reopened, since nothing of it was kept.
The lab now prints the trail of every such case.

## Fourth rule: the first that the end did not decline

The third campaign sent 104.6 million round trips, and the judge objected once: `flicker`, seed 50802, on an overloaded machine. This time there was
a trail. The middle replayed, and the reply's entry leg had been hijacked. That leg took 83 ms, which no receipt could have proved, so either the client had
timed it wrongly or it had taken another copy.

A world of only those ingredients was run on 29 seeds, three times over: never-twice, two relays in three replaying, a hijack every 40 ms, and so much load that
the wire ran about 200 ms late. Each pass sent about five million round trips.

| The judge follows | Objections |
|---|---|
| The copy that was due first | 164 |
| The copy that was handed over first | 86 |
| The same, unless the end declined it | 0 |

The first guess was that two lanes had delivered out of turn, since a relay changes lanes when it changes cores. That did happen, about a hundred times a run,
and was only half of it. The next guess was a full socket at the client, but only the wire's own sockets had dropped anything. The objections came in bursts from one
client, which pointed to the replay window: a hijacked cell that 500 others have overtaken is dropped unread, and a later copy is timed in its place. An endpoint
that is in doubt of its place drops cells too.

The wire cannot know either, so an end now answers a tagged cell that it did not take with an empty packet. That is little trust. The end can only choose among
cells that the wire saw arrive, and if it declines them all, every way that the original took is judged. What the ends accept did not change.

The campaign was then run again on the same 60 worlds and seeds, and 16 more: 130.5 million round trips, and no objection.
