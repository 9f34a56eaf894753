# A write from before the others restarted vouched for a lease

**Found by** a reading of [the fix before it](lagging-replica-spares-roll.md).

**It showed** in a test of three replicas in one process. One kept running, and the others came back on old disks within 5 s of its last empty write. It confirmed a read for a lease before any roll call.

**Cause.** An empty write calls the roll if need be, but the last one was good for 5 s whatever happened meanwhile.

**Fix.** A majority that restarts cannot rejoin through a leader, so it must survey the replica that kept running. A survey now names the caller's process, and a write vouches for no read once a new process has asked.

**Test.** `no_lease_rests_on_a_write_from_before_the_others_restarted`, in `nodes/directory/src/reads.rs`.

**Cost.** After a replica starts, endpoints' reads at the others wait for one empty write.

| Option | Why not |
|---|---|
| Tie the write to its term | A leader that was cut off can keep its term, if the others forget theirs. |
| Write for every read | A sync on most replicas for each renewal. |
