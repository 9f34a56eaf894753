# The directory on witnesses

## The problem

Up to 0.6.0 the directory guessed whether its disks had gone back, from whatever else might remember. Anchors kept a testimony and a
footprint on disk, and answered a roll call after most replicas had restarted. Endpoints told tidings of restores and of changes of keys.
A restore listed anchors again by a vote of testimonies, and took its first number from the date, the log's replicas and a note in the backup.
Each of these assumed that somebody had seen more, still ran, and could be reached. Every failure that was left was a case in which nobody had:
anchors that went back too, founders that led alone, a replaced directory whose bureaus were down, a folder that missed a change of keys.
In the other direction, half of the anchors being down stopped all leases after an honest power cut.

## The rule

The witnesses hold the directory's head, and nothing is confirmed without a round of theirs that began after the call. A restore goes on from
that head. No anchor, endpoint or log replica remembers anything for the directory.

## Choices

These were settled by argument. Only the figures at the end are measured.

**A fresh round is not enough.** Followers share one confirmed read, and each then took its news from the replica's present state. That state can
be a snapshot ahead of the register. If every disk then went back to just the register's entry, the group would be whole by every check, and
would sign another snapshot of that number. Giving each follower a round of its own would have ended the sharing. So a replica keeps the furthest
position that it knows to be witnessed, and asks for another round only when it is about to tell of more. All who wake at one snapshot share that round.

**What "has the register's orders" means.** The first idea was to compare the trail, but the operator's folder has a set of ids, and no chain.
A hash of that set fails too: it includes reporters' joinings, which no copy need have, so nearly every restore would have been refused.
The head names the last order instead. The folder records a roster only with the ledger that it read before, so a folder or a copy that has that id has every earlier order.
A state from an earlier release names none, so its first leader gives an empty order to stand for all before.

A restore carries that id into the new epoch. Making the restore an order of its own was simpler, but a second restore would then have refused any
copy of the folder but the one that made the first, though it lacked nothing.

**Refuse, or start and wait.** A restored directory could have started, and stayed silent until some folder supplied the orders. That needs a second
way for rosters to merge, on a running group. `restore` refuses instead, once before it fences the group and again after, so no directory
that lacks them is ever formatted, and a refusal usually costs nothing.

**When no copy has them.** The register cannot say what an order was, so it may have been any revocation. A flag that just went on would let a
revoked editor read from the moment that the replicas start until the operator notices. Dropping every person would make all reporters join again.
With `--give-up-lost-orders` every editor keeps her key and loses her stories. Reporters need nothing more, since nobody can send until the operator has surveyed.
Until she repeats a lost revocation, a revoked reporter can read her own receipts, and a revoked node can follow the directory.

**Changes of keys are apart from the last order.** A change of keys leaves an empty order. If that counted as the last, an operator who has lost
the folder, but has a node's `network.toml`, would have to give up orders that she does not lack. The head lists the changes by themselves, and the
restore writes them into the ledger, so an old file is refused after the restore too.

**Every survey is void.** The copy cannot know of a stop that came after it, and that was what the testimonies were for. The price is that the network
carries nothing after a restore until one `resurvey`. An anchor that the operator leaves out comes back with a proved disc, which holds it wherever it is.

## What stays

- With no register, as after new witnesses are founded, a restore still counts on from ten years past the date. A folder that knows of an order which the directory lacks still refuses it, and `found-witnesses` still asks running replicas for their keys.
- Anchors still tell a restored directory which volunteers it has forgotten. That is for speed only: about a second, against half a minute.

## What went wrong

- `remove-replica --force` checked the folder's keys only after it had stopped waiting for the replica. That was harmless while it could be undone, but a bar in the register is for good. An old test caught it.
- The lab's `rewind` world put only the directory on old disks, which now just stops. It takes the witnesses back too, so that clients still meet older snapshots.

## What a witnessed read adds

Three replicas and one witness in one process, on loopback, in a development build. They had 4 cores of a machine whose load was 76 on 32, and one shared disk.
Plain and witnessed reads took turns, 200 of each. The followers' rows give both followers.

| | Plain, median | Witnessed, median | Plain, 99% | Witnessed, 99% |
|---|---|---|---|---|
| Leader, nothing new | 0.3 ms | 0.6 ms | 0.8 ms | 4 ms |
| Follower, nothing new | 0.2 and 0.4 ms | 0.4 and 0.8 ms | 1 ms | 3 and 6 ms |
| Leader, just after a commit | 0.4 ms | 5.9 ms | 1.4 ms | 20 ms |
| Follower, just after a commit | 0.5 and 0.6 ms | 8.9 and 9.3 ms | 5 and 7 ms | 19 and 21 ms |

So it adds under half a millisecond, or 5 to 9 ms when the witness has something to sync. Over real links, add one round trip from the leader to the
slowest witness of a quorum, and for a follower one more to the leader. That was not measured. A lease that is being renewed does not wait for it.
