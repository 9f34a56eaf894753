# How an editor reaches a bureau, and when an item leaves the outbox

## The editor's way

An endpoint has no port for calls, and an inbox takes connections only from its own site.

| Option | For | Against |
|---|---|---|
| A new port at each endpoint | The shortest way. An editor at the bureau keeps the bytes on the site. | Every layout and firewall changes at the upgrade. |
| The directory introduces the two, and they punch a hole | No change of layout | It fails behind some routers, and so needs the next option too. |
| **A replica of the directory passes the call on** | She can already reach it. Its confirmed read makes a revocation hold at once. | Ciphertext crosses a replica's link, unproved. |

Only the last was built. It fetched 300 MB in 2.9 s on the demo's network, twenty times as fast as the item had come.

## Finding items

An index in the stores would need its own refill, backup and roll. So a parcel is an ordinary file whose name is its label, and the inbox
reads each record once. Replies, and the word that an item was fetched, got P7 with no new code. The cost is a listing of the stores for each search.

The first search reused the refill's survey, which waits ten minutes for a store that hangs while it is listed. Askers would have piled up
until the inbox had no connection left for uploads. A search now ends a second after a majority has answered.

## "Delivered" in the log

A session that names an item may have failed, or may have been a plain `send-file`. The desk could not call such items missing.
A new kind of record would have changed exports, bundles and audits. An opening with a reserved number changes none of them, and the witnesses keep it.
The outbox says "stored" only after that record is signed and kept, so a kill in between leads to another attempt.

## Faults

Five loops posted from four homes for 90 s, while an editor fetched and replied. Commands were killed at random moments, 657 in all, and 19 nodes were killed.
Each inbox that was killed also lost all its stores. All 371 items whose ids were printed reached the editor, with the right bytes and sender.

But 9 of 147 replies were gone. P7 allows that, since the loss was of every store and `status` reports it. Still, items survived the same loss, and the reporter would never
have known. The desk now keeps each sealed reply for 90 days, and stores it again at a fetch.
The same faults then lost none of 669 items and none of 23 replies. That run had few replies, so the suite's test of a lost reply is the better evidence.

Sixty power cuts in `post`, each a copy of an ext4 image taken under it, lost none of the 40 items whose ids had been printed.
