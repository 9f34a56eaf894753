# An anchor that restarts somewhere else

A new circuit key at each start keeps a *stale* entry from building a circuit through a node that has moved. It does
nothing about the *fresh* entry: the node registers at once with its old position, the directory lists it, and the
survey drops it only after its timings have come in.

The `clients` world found it (`--scale 0.01 --load 3 --duration-s 45 --seed 33`, with 5 s of warm-up). The New York
endpoint was restarted in the Azores. It was listed again 0.7 s later, and for 0.45 s it gave 25 Proved receipts that
named New York. No round trip was too fast, since none of those clients had come nearer to it. An earlier run of the
same world, at a third of the load, had shown nothing: the window is short, and a client must build a circuit inside it.

Two fixes were considered:

- **Probation in the directory.** A restarted anchor is listed only once others report on its new key. That needs a
  third kind of entry, which surveyors see and clients do not, and a rule for a network whose anchors all start at once.
- **A check by the anchor itself**, which was built. The cooperative's nodes do not lie, and the survey already relies on
  a misplaced anchor finding its own conflicts. It challenges every listed anchor three times, and holds its
  registration while any answers sooner than light allows.

In the same world and seed the endpoint found 39 conflicts and the landmark 16, neither registered, and there was no
false proof. The check delays an anchor's start by three volleys of at most 200 ms.

At first an anchor that heard from too few of the others for 5 s registered anyway, so that dead anchors which were still
listed could not keep a live one out. That turned a partition into a false receipt. It now waits until they answer, or are
dropped or revoked, which costs only time.

## What a slow machine showed

**A false alarm.** On a machine at load 400 the judge found one false proof although the moved endpoint stayed unlisted. The wire takes a packet's origin when it reads it, so a stalled lane could route the dead endpoint's
last reply from the new place. A stall of 5 ms before the move gave the same finding in 1 run of 20. The lab now lets the wire catch up before it moves a node, and 20 such runs showed none.

**A true limit.** With the stall left on after the move, no anchor answered too soon, the endpoint in Morocco was listed at Paris, and all 32 runs had false proofs (478 in one more). Timing can only show that a node is too near. A few
milliseconds of steady extra delay hid this move of 2,100 km.

## Confirming a place

The check asked the wrong question. "Does anything contradict me?" is answered no by any node that is slow enough. The proof itself
asks the other one, and delay can only fail it: was this answer too quick to have come from farther away?

| Option | |
|---|---|
| Every restart needs the operator | Safe, but a power cut then stops a bureau until someone wakes, and a live migration is not seen. |
| Be within the light time of the surveyed distance | Needs no memory, but real routes are 1.4 to 2.6 times as long as the geodesic, so the allowance would be thousands of kilometres. |
| Match the remembered times to the nearest few | If they all lie on one side, a move toward them plus delay matches. |
| Match them in every direction | Built. Any move leaves some anchors behind, and for those delay only makes it worse. |

The times are kept by the directory. A copy in the node's home would be lost in just the case that matters: a home copied
afresh to a new host. A node with no remembered time is taken at the operator's word, so founding a network is no harder.

- **Two of three, by site.** One witness may be loaded or rerouted, so one cannot veto. One may have been moved along with the anchor,
  as instances of an endpoint would be, or be lucky in its new route, so one cannot vouch.
- **Least of many.** A site is asked again 2 s after a prompt answer, and then ten times a second. One prompt answer in sixty keeps the
  anchor going. That is what the 8 s window buys; a shorter one would trade it for suspensions under load.
- **The node stops itself.** Being dropped from the snapshot is not enough: a lease lasts 30 s, and the node may be cut off from the
  directory. Its threads ignore cells once the confirmation has run out, so a stalled survey fails safe too. It has itself dropped only
  5 s later, since that ends its circuits, and a starved machine gave a lapse of half a second.
- **Silence.** At first a listed witness that was silent counted against the anchor. A dead anchor stays listed for 45 s, so in a small
  network one death would have stopped the bureau. Now a running anchor gives a witness up after 4 s, and only a starting or lapsed one
  waits for the directory.
- **A wrong guess.** Times were remembered if they were measured before the latest confirmation. A test that moved an anchor and
  brought it home found that it had learned the short times from abroad. What is measured in doubt is now thrown away.

With the allowance made boundless, `delay_does_not_hide_a_moved_endpoint` gives 733 false proofs. With it, none. On virtual time, with no
added delay, which is now the worst case (`cargo test --release -p alibi-survey how_far -- --ignored --nocapture`), these shares of 536 restarts
of `fenwater`'s anchors were confirmed in the wrong place:

| Moved by, km | 100 | 200 | 300 | 500 | 700 | 1,000 to 3,000 |
|---|---|---|---|---|---|---|
| Unseen | 90% | 51% | 24% | 6% | 1.5% | none |

The long ones are anchors whose neighbours are thousands of kilometres away, where another route differs by more than the move does.
The check is no substitute for a survey.

## When routes change and nothing has moved

The check stopped far more honest anchors than moved ones. With one landmark's routes 3 ms longer, 7 of 8 anchors stopped, since in a small
network most have a direction in which that landmark is one of only two witnesses. 2 ms at the bureau stopped it until the operator came.

| Option | |
|---|---|
| Widen the disc by the rise | Not built. A sound widening is over 2,000 km, and a smaller one leaves moved anchors working outside their discs. |
| Ignore the slowest witness | Not built. Among few anchors the slowest is often the only one behind the move. |
| Allow a witness the rise that it sees toward everyone | Built. It rides in the answer to a challenge, so it needs no directory. It is the least over all of at least four sites, the asker among them, so the asker's own move cannot raise it. |
| A steady anchor keeps its place while it runs | Built. The statement that lets it end a stage already says that it cannot move. |

- **Settling takes more than one answer.** The first draft made a steady anchor's first confirmation last for its whole run. One lucky
  answer, or a second's silence of the witnesses who would object, would then have cleared a moved anchor for good, where it used to gain 8 s. It now
  needs a renewal a second later, with no witness silent. The allowance for a witness's rise waits for the same.
- **Times must fall again.** If a steady anchor's times could only rise, whoever delayed it for a minute would leave room for a later move.
  They follow both ways, when the least answers of two half-minutes agree, so that one short cut does not become the standard.
- **A dead witness.** A starting anchor needed two prompt sites wherever two were listed, and so waited for a dead one to be dropped. It now
  goes by those that answer, and looks out to 90° if all within 60° are silent. With none on that side it still waits: a moved anchor that is cut
  off from its only objector looks just the same.

The same 536 restarts as above, on today's landmarks, went unseen in 92%, 50%, 22%, 4.1%, 0.9% and 0.2% of moves of 100, 200, 300, 500, 700 and
1,000 km, and in none longer. The documented figures before this change were 50%, 4% and 0.2% at 200, 500 and 1,000 km.

## Delay that excused a move

That measurement added no delay, and with those two allowances no delay was no longer the worst case. `how_far_an_anchor_can_move_unseen` now also
adds it, in the best place. *Aside* is 5 ms on a witness's routes to all but the moved anchor, so that it owns to a rise that the anchor never sees.
*Padded* also delays each shortened way to its old time. Unseen moves, by the rules of 0.3.0, of 0.4.0 and of now:

| Delay | 500 km of `fenwater`'s 536 | The same on measured pings | 100 to 2,000 km of 448, among 8 anchors | The same on measured pings |
|---|---|---|---|---|
| None, running or restarted | 24, 24, 24 | 46, 46, 46 | 86, 86, 86 | 45, 45, 45 |
| Running, aside at one witness | 24, 108, 24 | 46, 77, 46 | 86, 141, 86 | 45, 77, 45 |
| Running, aside at all | 24, 526, 24 | 46, 150, 46 | 86, 282, 86 | 45, 125, 45 |
| The same, padded | 24, 526, 24 | 46, 150, 46 | 86, 282, **100** | 45, 125, **56** |
| Running, one witness silenced | 59, 59, 59 | 73, 73, 73 | 131, 131, 131 | 85, 85, 85 |
| Restarted, one silenced | 59, 59, 59 | 73, 73, 73 | 87, 113, 87 | 45, 69, 45 |
| The same, padded | 59, 59, 59 | 73, 73, 73 | 87, 113, **88** | 45, 69, **46** |

The first rule is back, with one exception for both troubles: an anchor may do without *one* site while every other is within half a millisecond
of its remembered time, on either side. The figures in bold are moves that lengthen the way to that site alone. With padding, the anchor then measures exactly
what it would if it had stayed and that site had got into trouble, so no rule can tell the two apart. Among the 8 anchors there are 56 pairs of anchor and witness:

| Option | Stopped by 3 ms at the witness | Kept out by its death until it is dropped | Padded misses, running and restarted |
|---|---|---|---|
| 0.3.0 | 27 | 27 | 86, 87 |
| 0.4.0 | 0 | 5 | 282, 113 |
| A silent site needs another on its side. Chosen. | 0 | 12 | 100, 88 |
| So does a risen one | 12 | 12 | 87, 88 |
| A silent site needs two others | 0 | 26 | 100, 87 |

Whoever can pad every way can also silence that witness, which always hid more from a running anchor (131). So stopping honest anchors would have taken nothing from her.

- **Instances vouched for each other.** Going by "those that answer" let instances that were moved together start while their only far witness was cut off.
- **A steady witness's excuse ran out.** Once its new times were remembered it saw no rise, and its neighbours that were not steady stopped. They now keep what it has owned to.
- **A moved witness left its mark.** Its neighbours learned its short times, and stopped once it was home again. A time that beats light is no longer learned.
- **A start beside a dead witness** took 2 s, by when clients had backed off: offers waited up to 4.8 s. The first check now waits only for answers that could still be
  too soon, and the second does without a witness after 300 ms. Offers wait 1.6 s at most.

## What 2 ms at a bureau costs

The `outages` world starts a hijack in the same second, which had been counted too. Without it, five seeds at scale 0.03 on real processes gave 2.5 to 4.4 s from offer to saved at p99.9,
and a p99 of 2.4 s, as with no fault. The longest were 2.7, 2.7, 2.8, 8.0 and 14.6 s. No anchor is involved: in the run that was traced, the delay took the last of one client's slack, and her offers
were held until she had found another circuit. The hijack alone held another client's for 5.2 s.

## A planner that took a proved disc's centre for the anchor's place

After the bureau of `a_moved_endpoint_proves_again…` moved to Morocco, nobody proved again on 9 of seeds 0 to 31. The first guesses were the survey's new second watcher and its halved sweep, since the count had risen with those changes.
The cause was older. A proved disc is centred on its root's survey, here Paris, and the planner filed the anchor's times under that area:

- Its short times to Lisbon were thrown away as faster than light, so the only exits that could prove were not preferred.
- Its long times to Paris became the time of the link within Paris, for every client of every bureau.
- Volunteers that it watched seemed late.

Any anchor that has rebooted, and whose nearest timer is in another town, did the same without moving.

| Option | |
|---|---|
| Ignore its timings | Not built. It protects the others, and leaves its own clients with exits near the centre. |
| Locate it by its timings | Not built. Few anchors give a poor fix, and its times would then spoil that area's links. |
| **Kept:** an area of its own, once its disc is over 150 km wide | Its links are measured like any others, may be shorter than the centre's floor, and enter no fit. |

Now every one of those seeds proves in the sixth second after the move, 103 to 232 of about 200 offers, against 0 to 128. Until a link has been measured it is still guessed from the centre, so some clients are refused for a few seconds.
