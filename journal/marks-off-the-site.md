# Reporting the loss of a whole bureau's disks

## The problem

An endpoint's roll showed what its stores had lost. With the roll on the same disk, both went back together, and `alibi inbox lost` said
"Nothing is lost". The memory has to be off the site, and may hold no content, since nothing proves the way there.

## Options

Only the last was built. The others lost on paper.

| Memory | What is wrong with it |
|---|---|
| The receipt log | A receipt does not say that an item was stored, or by which service. |
| A count of items, in a witness's register | A roll that goes back and grows again reaches the same count. |
| A count for each start of the endpoint | It finds a short roll, but cannot tell whether the stores have the items. Each lost endpoint would be a false alarm. |
| A hash of every name, in the directory | Exact, but a reporter who floods an inbox would grow the directory's state without bound. |
| Any of these, written a moment after "stored" | The last items before a fire are the ones that it misses. |
| A hash of the newest names, in the directory, before "stored" | Chosen. |

Stores that are lost or go back lack their newest items, so 16,384 marks (128 kB) show any such loss, though [not its whole size](sums-of-marks.md). The endpoint
drops marks, and only those of items that it has just found. If the directory dropped the oldest by itself, a flood after a loss would hide it.

The price is one commit of the directory before each "stored", side by side with the roll's sync. Items that come together share it. Across sites
that should be a round trip to the leader and one from there to a follower; it was [measured later](stores-and-restores-under-test.md). While the directory is down she hears
"may have arrived", in the 30 s for which her lease still lets her send.

`alibi inbox lost` cannot call under the endpoint's key: the directory calls an endpoint back on the newest connection with that key, so `status`
would find the bureau down. The command makes a key, and signs it with the endpoint's.

## An item that arrives during `rm -r`

`rm` passes `kept/`. An item then arrives, and is recorded in a new `kept/`. `rm` goes on to `messages/`. What is left is a record without its
item, which meant that an editor took it.

| Idea | What is wrong with it |
|---|---|
| A token in the folder that each record names | The inbox makes a new one in mid-deletion, which outlasts it. |
| A token in `messages/`, or that folder's inode | Editors may move the whole folder, and `rmdir` fails when an item has just come. |
| A hard link beside the record | An editor's deletion would no longer destroy the item. |
| Believe no taking while `format` is missing | Chosen. |

A whole deletion always removes `format`. The inbox writes it again only after 10 s in which nothing vanished, and first removes each record whose
item is gone. The test tries an arrival after each step, in all six orders.

An editor who reads an item and removes it makes the same `unlink` as an `rm -r` that is stopped after that file. Nothing can tell those apart,
so `lost` says that such removals count as an editor's.
