# A directory replica on a full disk gave relays old addresses

**Found by** reading, after [a mend for full followers](one-follower-fills-up.md) was undone.

**It showed** on real processes: for the whole minute that it was asked, the replica's list lacked a relay that the leader listed. A relay stays with a replica that answers, and forwards to no node that it lacks.

**Cause.** A replica answered datagrams for as long as it heard a leader. A full follower answers heartbeats. It also applies the first 4,096 entries that it cannot log, as the leader sends them again and again, but gets no later ones.

**Fix.** It answers no datagram, and sends no reminder, unless a read that the group confirmed began in the last 3 s. That holds for tickets, signs and standings too, and whatever keeps it behind.

**Passed over.** Silence whenever a write fails would stop a directory whose disks are all full, although it lacks nothing.

**Test.** `a_replica_that_is_behind_on_a_full_disk_gives_relays_no_old_addresses`. Two earlier forms did not show the fault. With few entries the follower kept up in memory, and one that was cut off until it needed a save was silent for the 6 s that it was asked.

**Cost.** Two confirmed reads a second for each replica. Until it is a batch behind, a full follower may answer only now and then.
