# A replica that lagged spared the roll call

**Found by** the independent test of [the roll call](old-disks-believed-until-told.md). Case: `lagging-replica-spares-roll`.

**It showed** when one replica was cut off with the bureau and kept running, and the other two went back to old disks. No roll was called, and a revoked reporter's message was Proved.

**Cause.** One replica that had kept running counted as proof that nothing was lost. But the other two are a majority, and can commit without it.

**Fix.** The leader calls the roll unless the voters that have kept running meet every majority, which takes half of them. It asks when a replica starts, and also before each empty write, on which leases rest.
So the one that lagged cannot vouch for a read before the others have asked. A leader that hears from no majority calls no roll.

**Test.** `no_first_lease_rests_on_most_replicas_that_restarted_until_most_anchors_have_spoken`.

**Cost.** A restart of one replica of three while another is down calls the roll too, and takes 2 s longer. The leader makes one small call to each voter for each empty write.

A write is good for 5 s, which left [a gap](recent-write-spares-roll.md).
