# A former lone witness on its old disk

## The problem

A trial grows from one witness to four. The first is later put back on a disk from before that. It then serves the set of one, whose quorum is one.
A caller that had just started took its answer alone, although its own `network.toml` named four. So one old disk hid every later register.
It was found by reading. `a_witness_on_the_disk_that_it_had_when_alone_is_no_quorum` then failed on the old code.

Larger sets are safe: two quorums share two witnesses, so one of those says that it is sealed.

## Options

| Option | Result |
|---|---|
| Wait some seconds for the other three before believing the one | Not built. A partition defeats it. |
| Believe the one if enough of the others say that they do not serve yet | Not built. They are silent for nearly all of that time, since the change ends as soon as they run. |
| A caller that knows of a later set never counts a set of one | Built in ea561338, and taken out. |
| `network.toml` says when a set has taken over, and a caller with that file counts no earlier one | Chosen. |

## What failed

The third option guessed that only the operator's folder names the new set until it runs. But a trial's nodes run in that folder, and reread its file.
On real processes the network stopped between `add-witnesses` and the start of the new ones. `status` called the sound witness down, and advised `found-witnesses`, which was refused.
A mistyped address could not be corrected, since that command reads the directory. The unit tests passed, because one of them had been changed to fit.

## The cost

The operator's command notes the takeover once it has seen a quorum of the new set serve. If it was cut short, she must run it again.
A shard hands on what it has seen with the set, so editors need no new file. The note is unsigned: a false one only makes a caller believe fewer witnesses.

Any other caller whose file is from before the takeover cannot be helped. It is in the same state as one whose lone witness is still in force.
