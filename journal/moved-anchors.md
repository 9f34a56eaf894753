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

What is left: a move that no anchor's timing contradicts, and a move without a restart, until the survey sees it.

## What a slow machine showed

**A false alarm.** On a machine at load 400 the judge found one false proof although the moved endpoint stayed unlisted. The wire takes a packet's origin when it reads it, so a stalled lane could route the dead endpoint's
last reply from the new place. A stall of 5 ms before the move gave the same finding in 1 run of 20. The lab now lets the wire catch up before it moves a node, and 20 such runs showed none.

**A true limit.** With the stall left on after the move, no anchor answered too soon, the endpoint in Morocco was listed at Paris, and all 32 runs had false proofs (478 in one more). Timing can only show that a node is too near. A few
milliseconds of steady extra delay hid this move of 2,100 km, so the check catches mistakes and is no substitute for surveying an anchor again.
