# What a restore may not take back

## The problem

A claim named its snapshot by number, and a shard fetched snapshots from the directory whenever someone read. A directory that went back
therefore made saved receipts unreadable, and once it had used those numbers again, the log looked like a liar. A restore also undid
whatever the operator had ordered since the backup.

## Naming a snapshot

| Option | Cost | |
|---|---|---|
| The hash only under the signature | Nothing | A lost snapshot looks like a forged signature. |
| The whole hash in each claim | 32 bytes a claim, in cells too | |
| Its first 8 bytes | 9 bytes | Chosen. It only tells apart signed heads of one number. |

Stored as it is signed, that took a run of one claim to 98.2 bytes, past the aim of 96. A segment has to keep each head anyway, so a stored claim names
its row, which is shorter than the number was.

A verdict had depended only on the run, so a retry was answered with a new judgement. Now one leader may have a snapshot that the next
finds lost, and a retry is told what is stored.

## Keeping orders

A list of orders to replay was the first plan. It fails on invitations: redeeming one is not the operator's order, so a backup may hold the unused invitation of a
reporter whom she has since revoked. And replaying from an old copy of her folder would enrol people again. So the folder keeps the whole roster as she last saw it,
with its position, and the newer of that and the copy's wins. Holds have no position, and are merged by name.

The orders go into the restored replicas' write-ahead logs. Sending them afterwards would leave a moment in which a revoked editor could read.

Replaying a survey as a survey was wrong. It took the anchor's next start on trust, though it might have moved since. Such an anchor is now restored as suspended.

## Numbers

A fixed leap is not enough, since two restores from one backup would leap alike. The start is the clock's milliseconds, or 2^24 above what the folder has
seen if that is more. Raft's terms and indexes leap too. Before, a host that kept its old disk had applied entries that the restored group would write differently,
under the same indexes.

## What else was silent

- With no `--group`, a restore also replaced healthy shards by their backups.
- The next backup after a restore overwrote the folder that might hold the only copy of what was lost.
- A new editor's audit of a restored shard passed on what was left.
