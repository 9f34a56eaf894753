# A salvage read one disk of a home

Case: `restore/salvage-misses-disk-set-aside`.

**Found by** the independent tests of 0.9.0.

**It showed** when a host that had missed a restore came back, and set its disk aside. A salvage of its home took back 0 receipts, and exited 0.

**Cause.** Only a prune knew of `aside-N`. A salvage also took a write-ahead log that ended in damage for a whole one.

**Fix.** `restoring/disks.rs` lists a source's disks for every reader. A salvage reads each, and exits 1 naming any that is torn or unreadable. A restore names those that it does not use.

**Test.** `a_salvage_reads_the_disks_that_a_replica_set_aside_and_names_any_that_it_cannot`.

**Cost.** A disk whose last write was torn by a power cut now gives exit 1, after all else is taken back. Nothing tells that from damage.
