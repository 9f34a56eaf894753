# One simulator

## The problem

Tuning needs many runs that differ in one thing, and real processes on a shared machine differ in everything. Three
substitutes had been built. The planner's *rehearsal* copied the client's rules and sent no control cells; it once said
96% where real processes gave 35% to 55% ([herding.md](herding.md)). Two harnesses of the real cores came much nearer,
and both were thrown away ([shedding.md](shedding.md)). None had the judge, so none could look for a false proof.

## The design

Two ways to run the product on virtual time were considered, and only the second was built.

- **Virtual sockets, clocks and QUIC under whole nodes.** That would include Raft. But every node's loop blocks on its
  own thread, and the product would have gained a mode for the simulator alone.
- **Cores without I/O, and stand-ins for the two replicated groups.** The client, the surveyor and the planner's search
  were such cores already. The endpoint's `Reception` and the relay's `Carrier` were parted from their sockets, and the
  real nodes now run them too.

The lab's half is shared in the same way: the cast and its keys, each packet's fate and true route, the hostile relays,
the recorder and the judge. So a new behaviour or check reaches both kinds of run.

Replay needed less than expected. Hash tables are seeded anew in each process, and that cannot be fixed from outside.
Two loops let their order matter, in the surveyor and in the endpoint's dismissals, and they now sort. The surveyor and the
registrar are given their generator. Eight hostile and seeded worlds then gave the same history in two processes each.

## Against real processes

Scale 0.02, 45 s, the same world and development build for both. The real runs had four cores of a busy machine. The
figures are shares of what was offered, with the simulator's first.

| World, seed | Proved and saved | Never-once | Never-twice | Unproved | Reply to saved, p99 |
|---|---|---|---|---|---|
| `fenwater-internet`, 31 | 13.2 / 13.8 | 16.8 / 17.6 | 4.5 / 4.5 | 0.31 / 0.28 | 541 / 578 ms |
| `fenwater-internet`, 32 | 18.3 / 18.1 | 23.7 / 23.4 | 2.3 / 2.0 | 0.18 / 0.28 | 504 / 545 ms |
| `fenwater`, 31 | 70.7 / 65.6 | 82.7 / 77.9 | 43.7 / 37.4 | 0.35 / 1.85 | 504 / 522 ms |

On real routes the two agree within a point. On near-perfect links the simulator is five points high. The likely cause,
which was not isolated, is that its nodes are never late, and that many circuits there have under a millisecond to spare.
So don't tune how tight a circuit may be on the simulator alone.

## Speed

`fenwater-internet` at scale 0.1, with 400,000 scored offers in 150 s, takes 72 s of one core in a development build.
The aim was well under a minute, and it was missed. A release build was not timed.

Planning is a quarter of it: 19,000 requests at about 1 ms each. The rest is flat. No function has 5% of a
profile, and the largest are circuits' handshakes, hash tables, the allocator and the cells' ciphers. Skipping the
cryptography would have meant a second kind of cell, and hostile relays' tampering would then have tested nothing.

## A search that could not see

The first search ran the built-in hostile worlds as they were. Only a quarter of its round trips were staged, so nine
clients in ten now take their place and policy from the `stages` world, and about 90% are.

It was then run with each weakened form planted. In 340,000 staged round trips it found a skipped stage and the missing
allowance for drift. It found nothing for the worst pair chosen by its whole RTT, or for a backward stamp not bound to
its cell, although hand-made worlds showed dozens of false proofs from each. Both need the cells of one round trip to go
different ways, which hijacks of a second or two almost never cause, and then a detour near the limit. Two things changed together:

- Half the worlds *flutter*: every round trip has several cells, and grazes come and go every 20 ms.
- The judge had checked each time against the shortest route that a cell took. It now uses the longest, so a time that
  is too short fails even where no country was near.

| Planted | Four worlds, about 325,000 staged round trips |
|---|---|
| Nothing | No fault |
| A backward stamp not bound to its cell | 7 false proofs, and 27 times too short |
| The worst pair chosen by its whole RTT | 1 time too short |

One in 325,000 is thin, so a search of under some millions says little about that form. A core does about 3,000 staged
round trips a second, of which 7% to 9% are truly detoured.

Two things in the hand-made worlds were not expected. Without the allowance for drift, undisturbed round trips come out
too fast, and that alarm ended the clients' positions before any detour; the bug shows only if the detour comes first.
And a landmark that is wrongly called steady needs no bug at all: with its clock stopped for 4 ms in every 40, 428 of 688
detoured round trips were Proved.

The plant for a missing stage is looser than its name: the log ignores the first stage's time. A cell without its stamp
is dropped here, so there is no missing stage to skip.
