# What is left of restores, backups and the archive

These were weighed for 0.8.0, and are not mended, or only in part. The mended ones are in `bugs/`.

## A server that syncs later than `settle_s`

This was tried under a power cut. SeaweedFS ran on ext4 in a loop device, on a host that writes out unsynced pages after 600 s. Once the replicas had dropped segments,
the server was killed, the device kept only what had reached it, and the other store was emptied.

| `settle_s` | Runs | Dropped segments that were gone |
|---|---|---|
| 1 | 1 | 11 |
| 120, the default of 0.7.0 | 2 | 10 and 9. An object of 142 s gave 404. |
| 900 | 1 | None, of 3 kB that had been dropped |

The default is now 900, which keeps 15 minutes of receipts on the replicas. No wait covers every server. S3 has no call that syncs, and a copy that is only in a server's memory gives the same answers
as one on its disk, so the log cannot tell them apart. In each run with a loss, `status` named it, and the audit stopped.

An inbox cannot wait so long before it says that an item is stored. So it [needs one store that syncs](bugs/unsynced-buckets-confirm-alone.md). The same rule for the archive would leave two buckets unable to free any room.

## Stores that share a disk or server unseen

[One file system, or one endpoint](bugs/stores-on-one-disk.md), is recognised, and so is [one server behind two endpoints](bugs/one-store-under-two-names.md). Neither a mount nor S3 says what lies beneath it, so two exports or two servers on one machine still pass for independent.

## What a restore leaves in the archive

[Mended.](bugs/restore-leaves-other-history.md)

## Sound days that fail after a restore from a copy of over 64 days

Older days share a span, which has one hash. Failing only the days from the copy's last would pass a copy from an abandoned fork that ends within the span, and a day that was filed under again.
Only a hash for each day tells those apart, and a head goes to the witnesses four times a second. More exact days would only move the limit.

A head could also say where its shard last filed a day out of order. A copy from the same epoch, with no loss since, could then fail only its own last day and those after. That was not built.
It changes what the witnesses keep, does not help a second restore, and passes days on the word of their dates where a hash now decides.

## An audit that stops for a session's opening

While the segment with a session's first opening cannot be read, an audit of that session stops, even if it has no gap. That segment [may have a worse receipt](bugs/lost-segment-stops-later-audit.md) for one of its round trips.
To rule that out, the replicas would have to keep something of every unclosed session in every dropped segment. So the stop is the right answer, and the manual describes it.

## No election while no disk takes writes

A vote that is not on a disk can be given twice after a restart, so a group with no writable majority cannot safely elect. A majority now [keeps its reserve](bugs/full-followers-block-pruning.md), so the log's own growth cannot bring this about.
Another program that fills the disks, or their failure, still can. Reads then [need no leader](bugs/full-disks-stop-reads.md).

The test of a full shard allows rounds in which it grows, since a full shard is meant to save while no other can. That is no bug.

## A node that another copy of the folder added and revoked

[Mended.](bugs/other-folders-revocation-forgotten.md)

## Ruled out by reading

Unpacking a parcel ignores errors at close. But each file is opened again and synced before the draft gets its name, and Linux gives a write's error that nobody has seen to the next sync. A network file system may report it only at the close. That was not tried.
