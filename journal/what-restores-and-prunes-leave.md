# What restores and prunes still leave

These were worked through on paper, and not mended. The first three have tests in `nodes/log/src/machine/tests/known_issues.rs`.

## A pruned run that is handed in again

A reporter misses the word that a run is saved, and stays away until its day is pruned. Her next command hands it in again, and it is saved under a new date.
The log must tell that from a late run that was never saved, and may be the only evidence of an Unproved round trip.

| Option | Why not |
|---|---|
| Answer "saved" to a run on an old snapshot, and store nothing | She would be told of a receipt that never existed. |
| Refuse such a run | A snapshot has no date, and one is published only for a change. A quiet network's current runs name the same snapshot as its pruned ones. Openings and closings name none. |
| Go by the run's own date | It has none, and her clock is not trusted. |
| Keep a fingerprint of each pruned run | Exact, but two million a minute, for good, and each save would search them. |
| Keep each pruned session's last number | Exact and small enough. It needs an index in the replicated state, which changes what an append does. This is the one to build. |

## Pruned receipts beside held ones

They are hidden, and stay on the disks until the hold ends. A held receipt's proof needs the hashes of its tile's other leaves, and those are worked out from the records.
Taking the records out needs a new kind of segment that stores hashes, and a new object for it. Every older backup would then name an object that the stores have lost.
Sealing a damaged `data.old-N` was passed over too: its key would lie in the same folder. The prune now fails and names it.

## The loss of a restore without the archive

No restore goes without its archive unasked any more, and [a later one adds no loss](bugs/restore-across-a-prune.md). With `--without-archive` the loss stays, even once all is read back.
The adopted segments' tiles could be put together into the witnessed tree again. But the state does not say which spans came from that restore, and which from a bookmark or new witnesses, where later receipts may be lost unseen. Ending them all would pass such audits, so it takes a new form of the state.

## What release 0.8 pruned

A shard that is lost before its first `retention` command or backup takes with it the only record of which segments 0.8 had kept. It cannot convert by itself at its first start: each entry needs the operator's signature, and the prunes that only her folder knows of.

## Two of five forced out, beside an old disk

The forced disks may have the only copy of some receipts. A barred replica sets its disk aside when it returns, and a salvage now reads that, as does the replica itself before a prune deletes it. The day's audits still fail, since nothing shows that those disks had everything.

## When every memory goes back

[The earlier arguments](limits-of-the-witnesses.md) were tried again against these proposals.

| Proposal | What stands in the way |
|---|---|
| Fail an audit while a bureau is unheard | It narrows the case and does not end it, since the bureau may be on an old disk too, or newer than the directory's. And one dead bureau would fail every audit. |
| Count reporters' and cosigners' copies as memories | An editor's checkpoint and a cosigner already refuse a shorter tree. A reporter holds no signed head of the log, so her word would let any reporter fail every audit. |
| Silence the witnesses that 0.7.0 replaced | No file of the new network has their addresses. An order to list them could only be answered from the operator's own records. |
| Refuse a former lone witness | On its old disk, to a caller with the old file, it gives the very bytes of a trial that never grew. |
