# Short turns at the client

**Problem.** A client cost 158 µs a round trip, against an estimated floor of 40. It takes three turns for one under `own` and 3.7 in a world that is half `echo`, and each turn took every step: circuits, plans, dials, the lookout, the lease.

## The profile

Real processes, `peak` at scale 0.03, one crew of 900 clients on a very busy machine, in the development profile. Shares are of the crew's CPU.

| Part | Share |
|---|---|
| `Core::advance`, less signing, events and builds | About 20% |
| Signing runs and writing them | 8% |
| Handling events | 8% |
| System calls | 13% |
| Allocation, spread over the rest | About 12% |
| The lab's own offers and checks | 7% |

No function had over 4%. So no one change gets near the floor.

## What was built

- Short turns, which were [taken out again](#why-they-were-taken-out). A full turn that finds circuits and lease in order lets the next ones, for up to 2 s, take only the steps for payload and claims. The clearance is worked out as ever.
  Marking each order as one that needs a full turn would break at the next order that somebody adds. So each short turn checks the state itself, and any event that is not on a short list ends the spell.
  That check at first missed a reply that is overdue. Its query waits for a ping of her entry, which only a full turn sent, so half of all lost cells made the circuit seem silent.
  On a link that loses 1%, 205 of 400 seeds then had losses on a fourth circuit, against 49 with full turns alone. I had put that test's failure down to others' unfinished work.
- The folder is looked at only in a turn that could send payload, and no longer in a reply's.
- A short value is encoded on the stack and copied once. A growing vector had been moved several times, which was 3% of the profile. Every role shares that.
- The store's thread sleeps until there is a change. It had woken four times a second in an idle client, which is now left with two looks a second at her town.

## What it gained

Little. These are samples of one profile each, of the simulator on `peak-echo` at scale 0.03, on a busy machine. The later build also has the new brakes and [the schedule](one-schedule.md), so nothing here is this change's alone.

| Samples | Before | After |
|---|---|---|
| The turn's own function, with what is inlined in it, and the lease's check of her anchors | 1,094 | 536 |
| All of the engine and the prover | 3,102 | 2,881 |
| Allocation, in every role | 5,481 | 4,337 |
| AES-GCM, as a yardstick | 2,134 | 2,068 |

On real processes at that scale a client took 320 µs a round trip before and 329 after, with 200 threads waiting for 32 cores. That shows no gain, and could hide one.
At full size, with this change, clients took 195 µs for each Proved round trip, on a day that still had 7% of its offers refused as busy. The top of that profile was allocation, copying, handshakes and a heap.
I had guessed at a third. The floor of 40 µs counts payload alone, while nearly half of all offers are refused, and their clients still dial, ask and wake.

## Why they were taken out

With the overdue reply mended, a test of an overload held a message for 718 ms on one seed of ten, and passed with full turns alone. I did not find out why.
Every step that is added to a full turn needs a matching condition in the short one, and nothing says when one is missing. That is too much risk for a gain that did not show on real processes.
[The patch](short-turns.patch) has them, with that mend. The other three changes stay.

## Not built

- **AWS-LC's Ed25519,** which might halve the 7% for signing. It would put a C library under `alibi-base`, and so under the offline verifier.
- **Short turns for streams,** whose turns each move many cells.
