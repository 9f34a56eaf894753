# A replica counted as caught up before its disk had

Case: `replicas/caught-up-before-on-disk`. The independent test of 0.5.0's replicas found it.

**How it showed.** A refilled replica said that it had caught up. A power cut and the loss of one more disk then lost ten saved receipts.

**Cause.** It waited for its machine to apply the entries, which happens before they are synced. Nor did it wait for its floor, although a leader can still commit an entry on an acknowledgement that it has forgotten.

**Fix.** It waits for a confirmed read, for the floor, and then for the write-ahead log. The recovery model has a step in which a follower holds entries unsynced. Under the old rule its search finds the loss,
and under the new one it finds none in 957,663 states.

**Test.** `a_replica_has_caught_up_only_once_its_disk_has`, in `infra/replica/tests/faults/failing.rs`; `catching_up_in_memory_alone_is_unsafe` and `entries_that_are_not_yet_synced_lose_nothing` in the model.

**Cost.** One sync at each start.
