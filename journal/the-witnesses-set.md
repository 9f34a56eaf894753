# One set at the witnesses, in place of lists in heads

## The problem

The directory's head, which may take 64 kB, carried two lists that grow: the bookmarks of former endpoints, and each endpoint's marks. What did not fit was dropped or summed.
Four known issues came of that. A restore could drop a bookmark, so that an audit passed without lost receipts. An audit did not name a revoked bureau that was down.
A sound inbox got `items_unknown` once a sum could not be made up. And a file that two inboxes had could vanish from one unseen.

The witnesses already kept one set that only grows, for attempts at items. Certificates no longer need that, so its place was free.

## What was built

The witnesses keep *notes* by topic, in one file that only grows. A note is confirmed once a quorum has it.

| Choice | Why | Passed over |
|---|---|---|
| One file, appended to | Notes that come together share one sync. | The attempts' 256 files, each rewritten at every write. A batch of 1,000 marks would rewrite nearly all of them. |
| Memory has a keyed 64-bit hash of each note | Copies from five other witnesses must not multiply the file. | All notes in memory, at several times the size. A database library: its checksums are not read on the way out, and a damaged witness must fall silent. |
| The synced length is in a file of its own, written once a second | Damage before it is told from a torn write after it, with no second sync for a note. | A field in `registers`. That was built first. It changed their format, so going back to 0.8.0 would have needed new witnesses, which fails all earlier audits. |
| A reader keeps a cursor for each witness's process | An endpoint checks every two minutes, and fetches only what is new. A process never goes back, so a new one makes it start afresh. | A digest of the topic, which differs whenever an item is under way. |
| The witnesses copy from each other every 2 s | One that missed or lost notes is mended, and a change of the set has little left to copy while nobody serves. | Copying only at a change. |
| An acceptance takes back one tagged note | A file that is stored again needs no read before its sender is told. | A counter for each mark, which does. |
| An item's note counts its inboxes, and names none | A service's name can pass to another inbox, and an inbox's own name is lost with its stores. | A mark for each service. Swapping two names would report every item lost. |

The first guess was that the directory need keep nothing of former endpoints. That was wrong: bookmarks matter just when the witnesses have gone back, and the directory may not have.
So both keep the same set of facts, and the leader gives each what only the other has.

New witnesses cannot tell a bureau that had items from one that is added later. The directory can. Its leader finds no `HasMarks` note, and writes a doubt for each endpoint that it knows of then.
The same step hands over the marks of 0.8.0, with the sum of those that it had dropped as a doubt, which the roll settles.

At first the head dropped 0.8.0's bookmarks at once, which looked like a risk of half a second that no test would meet. A script met it at the first try: it killed the directory 30 ms after its first round, and restored an older backup.
An audit then passed without three lost sessions, and named no bureau. So the bookmarks stay in the head until that step is done.

## What it costs

- Each witness keeps about 60 bytes of disk and 40 of memory for each item, for ever. Those are sums of the structures' sizes, and were not measured. The directory kept 128 kB for each endpoint.
- A mark no longer waits for the directory's disks, only for the witnesses'.
- An audit makes one more confirmed read of the directory, beside one of the witnesses.
- A founding now leaves `items_unknown` at each bureau, even if the directory ran on.
- A revoked bureau whose disk is gone is named for good by audits that begin by its last day.

## What is left

- Between the new directory's first round and its leader's first step, half a second later, its head no longer has 0.8.0's sums, and the set does not have them yet. A restore from an older copy in that moment doubts the marks.
- A second copy of an item is noted at the next check, not when it is stored.
- The head still has 9 bytes for each change of keys, and the newest 1,000 joinings.
- Witnesses that 0.7.0 founded still do not silence the old ones. Having each endpoint tell the witnesses of its own old `network.toml` was looked at. But the audit that goes wrong is one of a network that was replaced whole, whose new endpoints have the new file.
