# A restored shard waited for ever on a chunk that was empty

**Found by** the independent test of the new rules for stores.

**It showed** when the only copy of an object had been cut short.

**Cause.** Asking for a range beyond an object's end is an error, which counted as a store that had not answered.

**Fix.** The store is asked for the object's size. If it ends before the range, that is its answer, and the bytes then fail their check.

**Tests.** `a_restored_shard_gives_up_an_object_whose_every_copy_is_cut_short_and_takes_back_the_rest`.
