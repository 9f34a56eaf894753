# `status` passed while a store of the archive was empty

Case: `access/status-passes-with-emptied-store`. The independent test of 0.7.0's archive found it.

**How it showed.** One store got a new disk, and `status` said that all was well. The operator swapped the other, and every dropped receipt was lost.

**Cause.** An empty store takes a mark as well as a full one, and `status` repeated the last listing.

**Fix.** After each mark the leader reads the echo of its last one, and only then writes the new echo. A store that lacks it counts as unlisted until a listing that began later has ended, and counts for no drop that was under way. `status` has the leader read the echoes afresh. Reading the old mark before writing the new would have missed a swap between the two.

**Test.** `an_emptied_store_never_passes_for_whole_and_a_slow_listing_puts_off_no_other`, in `cli/tests/log/archiving.rs`.

**Cost.** One more read and write of 16 bytes at each store, every 3 s.
