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
| A caller that knows of a later set never counts a set of one | Chosen. |

## The cost

Between `add-witnesses` and the start of the new ones, only the operator's folder names them. Her commands that read registers fail for that time.
Nodes have the old file, and carry on. She must still be able to correct a mistyped address, so a change reads only which set is in force, and no register.

`a_set_of_one_serves_until_enough_of_its_successors_run` had a writer that knew the new set write to the lone witness. That cannot be told from the old disk.
Its writer now has the old file, as a node does.

A caller whose file still names the one witness cannot be helped. The growth protects it only once it has the new file.
