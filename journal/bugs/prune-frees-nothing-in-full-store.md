# A prune freed nothing in a full store

Case: `archive/prune-frees-nothing-in-full-store`.

**Found by** the independent tests of 0.9.0.

**It showed** when the operator pruned to make room in a store of the archive.

**Cause.** An object was deleted only after the same store had taken its tombstone.

**Fix.** A store that refuses the tombstone loses the objects first, and is then given it again. `status` fails until it has it.

**Tests.** `a_store_that_takes_no_tombstone_gives_up_what_is_pruned_and_fails_until_it_takes_one`.

**Cost.** If no store ever takes it, and the shard is then restored from an older copy, a segment that was pruned under a hold is reported as lost.
