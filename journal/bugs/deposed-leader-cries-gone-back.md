# A deposed leader logs that its group has gone back

The independent test of the mended program under faults found it.

**How it showed.** After a pause of 4 s, or on a full disk, it logged that error up to 20 times a second. No receipt was missing, and `status` and the audit passed. 0.7.0 did not.

**Cause.** A round in `infra/replica/src/rounds.rs` takes any witness's value that is no ancestor for a loss, its successor's too. By the code it also queues a record of that loss, which only its lost term keeps from being committed.

**Fix.** None yet. A value of a later term should count only once the leader has confirmed its lead.

**Test.** None yet.

**Cost.** None.
