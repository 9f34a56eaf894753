# An old copy of the folder restored a shard without its stores

Case: `restore/older-folder-restores-without-archive`.

**Found by** the independent tests of 0.9.0, and by a tester of the operator's tools, on 0.9.0 for stores that had been replaced.

**It showed** when the copy was from before `admin archive`, or from before a move to other stores. The shard served at once, and recorded a loss for good.

**Cause.** Only the folder's `archive.toml` said whether and where to look, and nothing could show that it was old.

**Fix.** `admin archive` dates the file in a comment, and each leader gives the witnesses that date with hashes of the stores' names (`archiving/listed.rs`). A restore is refused if they know of a later list with a store that the folder lacks. A copy that has a catalogue waits for its archive whatever the folder has.

A list in each store would not do, since a store that is left gets no more writes. Making it an order would need a running directory, and the list is often set before the first start.

**Test.** `no_shard_is_restored_without_its_archive_or_to_stores_that_it_has_left`.

**Cost.** One note for each list, and one more read of the witnesses in a restore.
