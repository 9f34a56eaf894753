# A slow store, bucket or bureau costs no more than a dead one

Each of these had a rule for an error or a hang, and none for an answer that merely comes late. All times are from debug builds on three cores of a busy machine, in one run unless a range is given.

## A store

With 500 ms for each sync in the first of three stores, twelve posts took up to 39 s, and `status` passed. Uploads gathered there, and made their first syncs under one lock.

| Idea | Outcome |
|---|---|
| A limit of time on each call | Not built. A busy host slows every store, and all uploads would start again for nothing. |
| Gather in two stores at once | Not built. It doubles every piece's writes, all the time. |
| Trial writes on a timer | Not built. Idle disks would never rest. |
| Race a trial write at all stores, when an upload has waited 100 ms or `status` asks | Chosen. The slowest post took 3.7 s, and `status` named the store. |

Moving an upload loses its pieces, so it stays one second for each megabyte that it has. The first syncs also left the lock, which is what helps an inbox with one store. That was not measured by itself.
A reader's span goes to the next store after 250 ms. The archive asks a store last once it has kept a reader for 2 s.

## A bucket

A limit of 30 s on each request kept a bucket behind 400 kB/s empty for good, since eight copies shared the link. Progress cannot be watched instead: socket buffers take a whole part at once.
So a request now has 30 s and one more for each 4 kB. Eight files of 2 MB then took 43 s, where the link allows 40. The cost is that a live server which swallows one request holds up that copy for up to 35 minutes.

Removal left old versions and unfinished uploads. Refusing buckets that keep versions would not have mended the uploads, so both are now listed and deleted. `object_store` has no call for either, and lends its signer.
The newest version goes last, so a prune that is cut short finds its work again.

## Listings

| 150,000 in each of three folders, on tmpfs | Before | After |
|---|---|---|
| Messages: `desk fetch` | 0.7 to 1.3 s | 0.09 to 0.14 s, and once 0.6 s |
| Messages: the inbox's memory, and its peak | 147 to 225 MiB, 288 | 56 MiB, once 108; 142 |
| Files: `desk fetch`, while no file has come | 1.8 to 2.8 s | 0.08 s |
| Files: the fetches after a start or a new file | the same | 1.1 to 5.0 s, beside other work on those cores |
| Files: memory, and its peak | 178 to 297 MiB, 352 | 88 to 166 MiB, 220 |

A listing now leaves out the messages, and a folder whose times have not changed is not read again. An index in memory would be quicker for files, but other inboxes, removals and restores change the stores too, and a lost item must not be listed.

## A bureau

Each command began with her usual bureau. `post` then spent 10 s asking it about older items.

| Her usual bureau is | Before | After |
|---|---|---|
| Dead: `send` | 0.9 to 1.1 s each | 0.9 s, and then 0.2 s |
| Dead: `post` | 12.5 to 13.3 s each | 4.1 s, and then 1.6 to 1.9 s |
| 250 to 300 ms slower: `send` | 3.7 s each | 4.2 s, and then 0.2 to 0.4 s |
| 600 ms slower: `send` | 1 s each, or refused after 11 s each time | 0.8 to 5.0 s, and then 0.2 to 0.4 s |

Her home now remembers for five minutes which instances she left. That only lowers their scores: passing them over would refuse her when only they can prove.

The refusals were a surprise. A late circuit was blamed on its relays, each try took 5 s, and the bureau's other instance came next. She now leaves the whole place when a circuit is 100 ms too late and a second sign agrees.
Finding that sign took three wrong guesses. Pings to the exit are not sent on a first try. The bootstrap circuit is closed by then. And there may have been none, if the sibling was taken for silent.
The first command still costs more than with a dead bureau.
