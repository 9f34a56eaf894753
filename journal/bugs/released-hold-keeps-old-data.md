# A released hold kept a `data.old-N` for good

The independent test of the mends to the operator's tools found it, in [an unreleased mend](restore-leaves-receipts-in-folder.md).

**How it showed.** A hold was placed and released, and the shard was restored twice. A prune of every day then left the second `data.old-N`, with its receipts in the clear.

**Cause.** The prune replayed that folder without any release that it had only logged. A loss that was logged later counted more changes of holds, so the replay placed `lost-holds`.

**Fix.** It leaves out only the releases that the operator's folder lacks, as a restore does.

**Test.** `a_release_that_the_folder_knows_keeps_no_data_that_a_restore_sets_aside`.
