# One ledger decides what is pruned, and a restore decides nothing

**The problem.** Release 0.8.0 kept six records of a prune: each shard's deleted segments, the holds noted with them, how far strays were pruned, the lineage of restores, the folder's prunings, and the folder's finished prunes.
A restore read them all and inferred what the operator had meant for a history that the prune had never seen. Six of its known issues were wrong inferences, each left over from the mend of the one before.
They had one cause. A pruning named *leaves*, which mean nothing in another history, and a finished prune named *days*, which cannot say whether a segment came before or after it.

**The choice.** A prune is one signed entry, and says what it covers in terms that travel with a segment: its stamp and its day. One function, `Cover`, answers for reads, deletions, adoption and salvage.
So reading is right as soon as the entry is witnessed, and deleting is only housekeeping that may come late, twice or never.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Where the ledger lives | The directory, since every read already asks it for the reader's role. The reply has the ledger's mark, so a read costs no further call. | The shards alone: one that is restored would need the others to learn of a hold. |
| How a stamp is stored | A new variant of the field that says how a segment names its snapshots. A segment with no stamp keeps its bytes, and so its object keeps its name. | A second type for old segments, which five stored types and three commands would have had to double. |
| The open segment of a copy | The leader brings the rest of its object to the replicas' files, which only grow. | Sealing it first. The padding then differs from the witnessed tree, so no restore from a backup of a busy shard could be complete. Replacing it by the object: that drops the replicas' copy for one that may be in a single store. |
| Salvage | The segment is staged in files of its own and copied to its name by one command, since its leaves are not known until then. | Saving its records again, as 0.8.0 did. Nothing then tells a later salvage that the shard has them. |
| "Does the shard have this?" | Among segments of the same day, stamp and first written leaf, compare the roots of whole tiles, and then one tile's leaves. | A list of adopted hashes. A copy often has only the start of a segment, and the same segment has another hash under another key. |
| Tombstones | One for each batch of deletions. It names objects, and which keeps they had nothing of. | One with each object's tile hashes, so that a restore could extend over pruned days. It only helps a copy that is older than the pruned days. |
| A hold's followed sessions | Only those with a record outside its dates, or all of them if a day there is lost or unreadable. | All of them always: a daily prune would add the story's every session to the ledger each day. |
| What a converted entry keeps | For a segment that 0.8.0 deleted on a day with no loss, nothing. Otherwise what was held then or is now, with no dates. | Only what was held then. Release 0.8.0 had promised to keep a stray that was held later. |

**What it costs.** Holds and prunes now need the directory. Each replica's first save as leader ends a segment. A restored shard reads its later objects through before it serves.
A held segment's other receipts stay on the disks, hidden, until the hold ends; under 0.8.0 they stayed readable.

**How it was checked.** A seeded model in `machine/tests/keeping.rs` saves, archives, holds, prunes, rolls back, restores with and without the stores, and salvages. After each step, all that can be read must be unpruned, and all that is unpruned must be readable or on a day that is on record as lost. It held for 600 seeds of 40 steps.

**What real processes then showed.** A second model ran beside real networks, half of them begun under release 0.8.0 and upgraded midway. It killed commands and nodes in mid-prune, mid-restore and mid-salvage while two reporters sent. With a reading of the old code, it found four faults.

| Fault | Mend |
|---|---|
| A salvage ignored the ledger in its source. With every other copy lost, it brought back a pruned receipt and not the hold. | It merges that ledger first. |
| Release 0.8.0 had deleted an archived segment on a day with a loss. A restore from an older copy under a hold then missed the object, and every audit of that day stopped with an error. A later hold could also bring such a segment's receipts back. | No entry can say which history was meant, but the operator's folder can. A restore or salvage of a copy that 0.8.0 left repeats the deletions that are sure to be its own. |
| The entry for 0.8.0's prune of the stores kept only what was held at the upgrade. | It keeps what was held at the prunes too. |
| A salvage of a backup that had lost its folder `archive` said that there was nothing to take back. | It fails, and names the days. |

The seeded model had its own copy of the rule for holds with dates, which left out lost days. One test passed only by that copy. Both now call the shard's own functions.

**What was mended later.**

| Fault | Mend |
|---|---|
| A test expected a loss after a prune and a restore, and once got a passing audit. | The audit was right. The shard had been stopped before it swept the stores, so the restore adopted the pruned objects too, hid their receipts, and reached the witnessed tree. Two tests now fix that order each way. |
| A hold with only dates became a keep of everything at the upgrade, so no converted prune covered a lost segment. | The conversion asks the shards which sessions the hold follows, as a prune does. It has room for 1,000, since each old prune repeats them. |
| A salvage under a later hold brought back a segment that 0.8.0 had deleted. | The tree keeps a deleted segment's tiles, so the very same one is known again. A restore from an older copy has no such tree, and a copy with only its start has another last tile. Those are left. |

A lost segment with the day and first leaf of a kept one came back whole. That is the usual case, since both histories go on from the leaf at which a restore parted them.

| Tell them apart by | Why not, or why |
|---|---|
| Nothing, and spare neither | The upgrade would hide receipts that 0.8.0 served. |
| Their counts and sizes | Two small segments often have the same. |
| The kept one's sessions | One session can be in both histories, and the list has no bound. |
| Which one the shard has | After a restore from the other history, that is the wrong one. |
| **The root of the kept one's last tile** | The tree has it, a found segment gives it for one read, and it is the same wherever the segment is adopted. |

A copy with only the start of the kept one counts as another history's, so a restore from it gives only its held receipts. The others were ordered pruned, unless the segment was kept for being misdated, so such a one is left out.
The root comes from the running shard. A shard that is lost before the first `retention` command has none to give, and its restore keeps what 0.8.0's would have.

A hold with dates whose days are lost keeps another history's receipts of every pruned day. That was listed as a fault, but 0.8.0 never deleted those: any of their sessions may have gone on in the lost days, so it kept them too, as a prune does now.
Following only the sessions that can be read would delete held receipts. What 0.8.0 did delete stays away under such a hold, which a test now shows.

A restore under a later hold also brought back what another copy of the folder had pruned under 0.8.0. That release's shards told any folder which history each pruning was in, and the conversion had dropped that. It now notes them in the folder before it converts.
