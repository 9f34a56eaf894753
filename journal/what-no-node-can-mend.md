# Faults that no node can mend

Each of these was a known issue of 0.7.0. Each argument gives two histories that look alike to every node, of which one must get through. A rule that stops the other stops both.

## A steady anchor is paused or migrated

A stage's time is one anchor's interval less the next anchor's hold. Take a sound run, and a second in which one cell's way is longer by `d`, while the clock that spans it stands still for `d`.
The clock then runs fast until it has caught up, as a hypervisor's does. Every reading in the receipt is the same in both.

Other clocks do see `d`. But they see just the same when a queue adds `d` outside that stage, which is sound, and which [the rules of 0.6.0](surveys-name-a-boot.md) could not tell apart.
Taking the time from the next clock out moves the trust there. Asking that every enclosing clock rule out the detour by itself is the proof without stages, which cannot go around a country or give never-twice.
Under `echo` the first anchor has no clock outside it at all.

What could be mended is who counts as steady: [only the machine that the operator named](bugs/replaced-host-inherits-steady.md).
A pause of over 5 s that the clock does not make up [now ends the survey](a-vouched-stretch.md) within about a second. That check cannot be tightened to the milliseconds that hide a detour, since a reading is only as exact as its round trip.

Asking for a further word wherever a hypervisor shows was weighed, and not built. For a reporter, `steady` already is that word. For an anchor, the second word would be as true or false as the first, and a guest cannot see whether its host migrates it.
Refusing every visible hypervisor would shut out every virtual machine, also those that are never paused.

## An anchor is surveyed at a slightly wrong place, or is moved while it runs

Times bound distances only from above, and real routes are longer than straight fibre. Move an anchor by less than that excess, and give its routes the same lengths as before. No packet arrives at another time.
Listing only proved discs needs a survey at the root of each, of which the same holds. The operator's own doubt has a place in the proof: `radius_m`.

Stopping an anchor whose times fit another place far better was weighed again, for a mistyped place. A sound anchor whose provider sends all its traffic by way of that other place has the same times, and anyone on its uplink can give it such times.
[0.6.0 had such a detector](moved-anchors.md): it passed moves of hundreds of kilometres, and delisted a bureau whose uplink gained 4 ms. As a mere warning it would stop no proof.

## A client's hypervisor hides itself, or her memory is resumed twice

A hypervisor answers every instruction and every file, so it can replay a physical machine. The only test left is time, read on the clock that it controls.

Timing everyone by `echo` would end the trust in her clock. That is a choice of design and no impossibility: it takes twice the packets, and [fewer round trips prove](echo.md).
It would not end the trust in her machine, since a hypervisor that sets out to hide can also read her key, and sign any times. One that does not hide is recognised.

Two copies of her memory have the same keys, and each does what one alone would. A cell that the second sends again is a copied packet, which no timing sees.
A cell that it makes anew reuses a number, so the entry drops it, or has taken it in place of the first copy's. That copy's receipt is then about the wrong bytes.
Only the machine can say that it was resumed, and it may be copied between that check and the sending.

## A detour goes by radio or hollow-core fibre

The brief sets the speed at about two-thirds of c. A detour that is 45% longer and 45% faster takes the same time as a way in fibre that must prove. A reporter who fears one sets `--margin 45`.

Land that the borders lack is another matter, since maps can be compared. `tools/borders/check` does that in CI.

## An anchor whose clock stands still gets others stopped

It reports answers that came too soon, from several anchors. So does a sound anchor toward which those others have moved, and stopping only the witness [gave false proofs](bugs/two-sites-outvote-their-witness.md).
The others' own times do not settle it, since anyone on the path can delay those. Stopping both costs only refusals.
Having each timer stop only itself was tried. It spares the others here, but an anchor that is dead or cut off then keeps a survey that an answer has contradicted, as two tests showed.

## A paused bureau serves a revoked reporter for up to 30 s more

To a bureau that is cut off from the directory, an hour's pause and no pause read alike, and it has no other clock: the reporter is the one who would lie.
Only a confirmed read for each request would end it, which is a lease of no length, and would stop all payload at every election. Nothing false is Proved by it, since the log refuses her claims.

That was built and taken out. In `fenwater` at scale 0.005, with the directory's leader killed, it raised a reply's median overhead from 4 to 85 ms, and the longest gap in replies from 0.1 to 4.0 s. That is one run each, on a busy machine.
It would also stop all payload the moment the directory is out of reach, where a lease is meant to give 30 s.
Only a bureau that is stated steady carries any payload, and a steady machine is never paused. So this takes the same false statement as the first fault above.

## Several reporters have an honest relay shunned

Ten who lie send what ten victims of a spoiler would. A surveyor cannot check, since a spoiler can tell a challenge from a cell.
Capping all blame at one circle's was tried. The slandered relays still lost too much, and true spoilers were no longer left out.

## Whoever runs a relay can recover the listed addresses

A relay must be able to test whether an address is listed. While a create names only the address, whatever test it is given can be run on every IPv4 address. A replica now [gives it only to a relay](bugs/stranger-gets-listed-addresses.md).

| Way to close the rest | Why it was not built |
|---|---|
| Each hash also covers a token from the next hop's key, which the create brings | It hides the list. But 0.7.0's relays need the old hashes, anyone can pass for one, and 0.7.0's creates have no token. So every volunteer and reporter would have to upgrade on one day. |
| The directory is asked about each address, under a ration | Junk creates would use up an honest relay's ration, and no new circuit could be built while the directory is down. |

Neither would hide the addresses from a relay's owner. The directory names an instance to any listed relay, so that reporters can find a moved bureau. Landmarks challenge his relay, and each
names up to 24 volunteers, drawn anew every 30 s among 6,000. By arithmetic, 64 landmarks give him nine in ten within five minutes.
