# An inbox's stores, and how a loss shows

## The problem

In 0.6.0 an inbox had one folder. With that disk lost, 106 of 106 confirmed messages and a file were gone, and `status` and the audit both passed.
More copies cure the loss of a minority. They cannot show a greater loss, since stores that have all gone back agree with each other.
And editors take files out of the folder by hand, so a missing file is not by itself a loss.

## What remembers, outside the stores

Only the last option was built. The others fell on paper.

| Option | Why not |
|---|---|
| A count of items, which the endpoint remembers | It needs a sequence without gaps for each inbox process, and failed writes leave gaps. It cannot say what was lost. |
| The endpoint polls the inbox | The newest items, which a rollback takes first, are confirmed before the next poll. |
| The inbox waits until a subscribed endpoint has noted each item | Behind a forwarder with several inboxes, the subscription and the item reach different processes. |
| **A roll of names at the endpoint** | Chosen. Every reply already has the name, so the client's protocol is unchanged. |

An upload is an opaque stream to the endpoint, so a task between the stream and the inbox reads the answers, over one more loopback socket.
A roll costs 65 bytes an item and never shrinks, and a call lists every store. Neither was measured beyond some thousands of items.
If a bureau reaches millions, call only what is new, and the whole roll seldom.

## Telling an editor from a disk

Each store gets a record after each item. An editor removes the item and leaves the record, and a disk that goes back loses both.
The first idea was that a record without its item means "taken" in any store. Then a bucket whose objects expire would pass for whole.
So it means that only in an inbox's own folder, and elsewhere the item is refilled.
The second idea was to copy such a bare record into a backup. A backup that lost an item would then vouch for it, so "taken" has a note of its own.

## Folders do not go through `object_store`

Its local store does not sync by default, though 0.14 has `with_fsync`. But it creates files that every user can read, keeps its drafts beside the
items where editors look, and cannot rename a file's whole folder into place. Folders use the project's own durable writes, and buckets use `object_store`.
Its S3 client takes a proxy from the environment, which could carry a copy off the site, so that is turned off and tested.

## Cost

Development builds on loopback, on 4 cores of a machine with a load of 39 on 32, with all folders on one disk. Three alternating rounds.

| | 0.6.0 | One store | Three folders |
|---|---|---|---|
| A message straight to the inbox, median of 100, ms | 2.1, 4.4, 2.2 | 5.1, 3.8, 4.4 | 6.3, 10.0, 7.7 |
| `alibi send`, whole command, median of 11, ms | 56, 59, 67 | 49, 49, 80 | 53, 64, 71 |
| `alibi send-file`, 100 MB, s | 12.07, 12.25, 12.27 | 12.49, 12.19, 12.27 | 12.51, 12.49, 12.81 |

The record doubles a message's syncs, from three to six, and the roll adds one. Writing the record beside the item would hide that, but a crash could then
leave a record with no item, which reads as taken. The whole command's difference is below this machine's noise.

## What went wrong

A refill first copied one item at a time, with six syncs each. On a busy disk the test that wipes each store in turn took over 100 s, because its senders
stored more during each refill than the round before. Refills now copy eight at once, and the test's senders wait once they are 200 items ahead.
With both changes that whole test program takes 33 s. They were not timed apart.

A test damaged a copy by overwriting it with noise from seed 0, which was also the first message's seed. It now inverts each byte.
