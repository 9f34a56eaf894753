# What an independent test of the archive found

The test listed the promises of [the manual](../docs/reference/stores.md#the-archive), read the code against each, and then tried each doubt on real processes.
Random faults lost nothing. The worst finds each took a sequence of an operator's steps, or a long absence.

## The finds

| How it showed | Cause | Fix | Passed over |
|---|---|---|---|
| After `change-keys`, a backup from before the archive was restored. A newer backup was then restored, and a segment was sound in no store and not in that backup. | The first restore began under a new secret. It gave the same segment the same path, took the old chunks for damage, and wrote over them. A refused `backup` did the same to the newer folder. | The secret is part of an object's hash, and so of its path. | Always deriving from the first signing key. Replicas no longer have it. |
| A prune deleted the last copy of a held receipt that a restore had lost. | The sweep knew a pruned object by its day and leaves. The restored shard had given those to another segment. | The catalogue keeps each pruned object's hash: 32 bytes. Any other object goes only if no hold needs it. | Judging every object by the holds. One that is half deleted cannot be read, and would stay for as long as any hold. |
| `status` passed while a new store had 0 of 8 objects, in four tries of four. The manual then tells the operator to take the old store out. | A store lacked nothing until it was listed. And `status` took the leader's word for which stores there are, even if it had not been restarted. | A store is in trouble until it is listed. `status` compares the leader's stores with the operator's file, and fails if the leader gives no report. | |
| One witness of four was away while its head's piece of the tree was dropped. A second stopped, the shard restarted, and the first came back. Three ran, and yet an audit had no answer in 25 s. It now takes 0.3 s. | The leader could not work out the old head's root, so that witness could be no part of its first quorum. By default a piece goes after some 440 million records. | Nothing is dropped until the witnesses hold a tree that has all of it. A head that ends within what was dropped is then behind a witnessed one, and needs no check. That argument needs witnesses that never forgot, so whole tiles are still compared while their hashes are on the replicas. | Reading the archive for it. No witness may depend on a store. |
| Two changed chunks were still unrepaired after 45 s, with `check_days` worth 26 s. | Each new leader began to read the archive through afresh, in a random order. With frequent changes of leader, about a third is unread after one period. | An object's hash gives it a moment in each period of the calendar. A turn is missed if its store is down, or if the shard has no leader for ten minutes. | A cursor in the state, which takes a command for each step. |
| With any hold, one lost segment stopped every prune. This was found by reading. | Each candidate had to be read. | A lost segment counts as held. | Counting every unreadable one so. A prune would then exit 0 while the archive is down. |
| A backup into a folder whose name has a tab, or is not UTF-8, failed even with no archive. | The backup's store was always opened. | It is opened only for a shard that has an archive. | |

A later check restored a backup from before a prune, while a hold stood. `admin restore` aborted, since it read the backup's archive on a thread that must not block.
Only a unit test had reached that code, and it ran on a blocking thread. The restore now does too.

The tests are in `nodes/log/src/machine/tests/archiving.rs` and `cli/tests/restore/archived.rs`.

## Wrong guesses

- **A shard that has gone back could hide that by dropping the segment.** It cannot: its replicas ask the witnesses before they lead, and nothing is archived until then.
- **A witness with a dropped head would never count again.** It did as soon as the leader had a quorum without it. Three runs passed before the order of the faults was right.
- **A restored shard's old hosts would overwrite the new leader's marks, or put pruned objects back.** They stopped within a second of waking.

## Under random faults

Four reporters ran `alibi send` in a loop, to two shards of three replicas. An editor audited and the operator backed up all the while.
Replicas were killed, paused, wiped and put on old disks, one at a time, and all were killed at once. One store at a time went down, hung, came back empty or old, or had chunks cut or changed.
Each audit that gave a report was compared with the receipts that had been called saved before it began. At the end the replicas and the stores were deleted, and the backup alone was restored.

| Fixes | Stores | Leaves in a piece | Seconds | Sent, and saved | Objects | Audits | Lost |
|---|---|---|---|---|---|---|---|
| None | Two folders | 4 million | 100 | 3,993 | 511 | 32 | 0 |
| None | A folder and SeaweedFS | 4 million | 150 | 5,939 | 712 | 36 | 0 |
| All but the calendar | Two folders | 256 | 120 | 4,337 | 1,089 | 28 | 0 |
| All but the witness's head | Two folders | 256 | 120 | 4,454 | 1,089 | 29 | 0 |
| All | A folder and SeaweedFS | 4 million | 70 | 2,897 | 332 | 23 | 0 |

Pieces of 256 leaves come from a build with `PIECE_LEVEL` at 8. Without that, no real-process test is large enough to drop one.
