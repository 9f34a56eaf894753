# Removals, and stores that cannot be read

**Problem.** The inbox had one value for "I cannot read this", "it is not there" and "somebody removed it". Nine bugs in [bugs/](bugs/) came of that.

A store that was not read has no stock at all. One that was read holds an item as a copy, as removed, as spoilt or as missing. Backups, restores, refills and the roll all ask that.

## Removals

| Option | Verdict |
|---|---|
| Go on inferring a removal from a missing file | It cannot tell a slip from a wish. |
| Keep a hidden hard link, so that `rm` loses nothing | Somebody who deletes an item to destroy it would silently keep it, and free no room. |
| A command leaves a note, and storing the item again clears it | A backup or a disk from between the two brings the note back, and hides a loss. |
| A command leaves a note, and the name is never confirmed again | Built. Notes and items both only accumulate, so their order does not matter. |

## An empty disk, or none

A store that is empty and can be written looks the same whether its disk is new or is not mounted. The inbox must refill the first by itself, so it refills both.
Remembering each store's mount was not built: a service's own namespace has other mounts than a command's. With the manual's set-up a bare mount point cannot be written, and counts as unread.
If it can be written, and a majority is unmounted, a backup lacks what only those disks have. `status` reports those items as lost until the disks are back.

## The seeded test

`nodes/inbox/src/stores/tests/runs.rs` stores, removes, backs up and restores while stores in memory are wiped, put back, unmounted, filled, cut off and rotted. A store that is cut off fails at once there, so real hangs have a test of their own.
Its seed 132 found a bug in the new code: an emptied store and an unmounted one made a majority that knew of no removal, so a removed name was confirmed again.

## Leads

| Lead | Outcome |
|---|---|
| A store that dies during a backup hides failed copies | Mended. An item is left out only on every store's word, or a majority's note of its removal. |
| The note of an adoption is copied before its items | Mended. It is recorded last, listed first and copied last. |
| A store that was seeded by copying the own folder passes its losses off as removals | Mended, but for those from before the upgrade, which nothing tells from removals. |
| One stall delays the next inspection a hundredfold | Mended with the refills. |
| `lost --accept` gives up items on an unmounted disk | Mended, since that store is unread. |
| Waits for a hung store use up all connections | Mended, since a hung store is given up within 20 s. |
