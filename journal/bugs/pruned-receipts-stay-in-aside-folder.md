# A replica kept pruned receipts on a disk that it had set aside

Case: `restore/pruned-receipts-stay-in-aside-folder`.

**Found by** the independent tests of 0.9.0.

**It showed** after a host had missed a restore. `data/aside-1` stayed in the clear for good.

**Cause.** Nothing ever looked at it again.

**Fix.** Once a prune reaches such a disk, its replica gives the shard what is not pruned, and deletes it (`set_aside.rs`). A prune waits for that at each replica that answers. It exits 1 and names a disk that is damaged, has entries that the ledger lacks, or is release 0.8's. So it does for a damaged `data.old-N`.

**Test.** `a_prune_has_a_replica_give_back_what_is_held_on_a_disk_that_it_set_aside_and_delete_that`.

**Cost.** A shard's replicas may make the calls of a salvage. A silent one costs a prune 2 s.
