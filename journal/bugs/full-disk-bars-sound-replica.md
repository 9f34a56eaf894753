# A replica on a full disk had a sound one barred from a working shard

Case: `witnesses/full-disk-bars-sound-replica`. The independent test of 0.7.0's witnesses found it.

**How it showed.** One replica of five restarted on a full disk, and another was off for 75 s. That one was barred for good.

**Cause.** A replica whose Raft did not run took itself to be waiting for the silent one.

**Fix.** It asks the others whether they have a quorum. If any has, the minute starts again.

**Test.** `a_replica_that_waits_for_its_own_disk_bars_nobody_from_a_group_that_works`, in `infra/replica/tests/faults/witnessed.rs`.

**Cost.** One more small call to each peer, four times a second, while a replica waits.
