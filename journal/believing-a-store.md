# Believing a store only on proof

**The problem.** Ten cases of 0.9.0 had one cause: a caller drew a conclusion from an answer that did not show it. A page of status 200 was an empty listing, a note of removal or a write.
A bare mount point was a new disk, a failed read was a loss, and a tombstone under the right key was an order. Each caller had its own test of which errors count.

**The rule.** An object is present if its content checks. It is absent if the store says so, and gives back its own mark. All else is unknown.
`infra/stores` now has the two pieces that every caller shares: a layer that refuses answers which are not in S3's form, and `Failure::of`, which says what an error shows.

## Telling a bucket from a page

| Option | Outcome |
|---|---|
| Require `x-amz-request-id` | Not built. S3 does not oblige other servers to send it. |
| Refuse `text/html` | Only for answers that have no object in them. A server may guess that type for a reporter's own file. |
| Answer every question by a listing | Not built. Listings date objects more finely than reads do, so versions would no longer compare, and clouds charge more for them. |
| **Check each answer's form** | A listing needs its XML element, a write an empty body, an object a tag or a date, and a 404 no body or S3's error. A page that has a tag still passes for an object, so its content must check, and a note must be empty. |

## A rehearsal

A rehearsed restore and a real one under new witnesses have the same keys, the same files and the same commands. Only the earlier shard's being alive tells them apart.

| Option | Outcome |
|---|---|
| A flag for rehearsals | The slip is to forget it. |
| Have the real shard ignore foreign tombstones | Needed, and built. By itself it leaves the objects deleted. |
| Wait some seconds for the real leader's echo | It fails if the real log is stopped for the drill. |
| Always wait a day | Every ordinary restore would keep pruned receipts in the stores for that long. |
| **Name the owner by its epoch and its witnesses' founding** | Under the same witnesses the old epoch is fenced, so 9 s of silence will do. That wait also protects a real network that still runs 0.9.0, and names no owner. Under other witnesses it takes a day. |

The day is counted on the leader's own steady clock, since a rehearsal of a prune may well run under a changed date.
Refusing a rehearsal's *writes* for that day would leave a real network without its archive after its worst disaster. So it [refuses them](bugs/rehearsal-adds-to-real-stores.md) only once it has heard the owner at work.

## Servers that answer before they sync

No wait shows that a copy is on a disk, so by default one of the two must now be in a folder, or in a bucket that the operator says syncs. A `settle_s` that she has written is her word on all servers, as the manual always had it.
An archive of only such buckets, with no such word, drops nothing, and `status` says so once the replicas hold more than `disk_gb`.

## A bare mount point

Comparing the stores' file systems with each other would refuse every trial, and miss a mount point on the system's disk. So each store notes where the others were mounted, and only a mount that has *gone* counts.
A mount is found by device numbers, since a unit of systemd makes each store a mount of its own.

## Not done

Two file systems on one disk, and two servers on one machine, still pass for independent. Two servers at one address are also how a site with one proxy before them looks, so an address shows nothing.
