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

## What the operator never saw

Her folder knows nothing after her last command. A suspension since then was forgotten, and so were times that the copy lacked, so a moved anchor could be listed again.

| Option | |
|---|---|
| Every anchor waits for a survey | Safe, but she would resurvey seventy anchors unseen, and each survey throws away the times that could show a move. |
| The anchor notes its own suspension | A moved anchor often has a new disk. |
| All are suspended, and only one that kept running can clear itself | Built first. After a loss of the whole site it is the first option again, which two existing tests showed. |
| Each also keeps what it last saw on disk | Chosen. A disk may be old, so it counts once most anchors have spoken, and a newer snapshot that lacks the anchor overrules it. |

The same word tells a directory that it is on old disks. Then nothing clears an anchor but a restore or a survey, since orders may be lost too.
Three gaps remain. A directory on old disks serves until the first anchor that knows better reaches it, though only reporters who have seen nothing newer believe it.
If every anchor's disk went back with it, no node knows. And a running anchor that was cut off before its suspension is listed until another speaks.

Volunteers learned that the directory had forgotten them only by going unchallenged for 20 s. Polling it would cost every relay a wake-up every few seconds for ever,
so the directory asks them instead: those in the copy until they answer, and those that only the anchors remember once for each anchor.

## Numbers

A fixed leap is not enough, since two restores from one backup would leap alike. The start is the clock's milliseconds, or 2^24 above what the folder has
seen if that is more. Raft's terms and indexes leap too. Before, a host that kept its old disk had applied entries that the restored group would write differently,
under the same indexes.

## What else was silent

- With no `--group`, a restore also replaced healthy shards by their backups.
- The next backup after a restore overwrote the folder that might hold the only copy of what was lost.
- A new editor's audit of a restored shard passed on what was left.
