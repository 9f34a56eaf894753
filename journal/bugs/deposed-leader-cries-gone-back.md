# A deposed leader logged that its group has gone back

The independent test of the mended program under faults found it.

**How it showed.** After a pause of 4 s, or on a full disk, it logged that error up to 20 times a second. No receipt was missing, and `status` and the audit passed. 0.7.0 did not.

**Cause.** A round took any witness's value that was no ancestor for a loss, its successor's too. It also queued a record of that loss, which only its lost term kept from being committed.

**Fix.** A round only notes the value. The leader then confirms a read with a majority, applies that far, and compares again. The value was committed before that read, so only a group that has gone back still lacks it. Terms cannot tell, since such a group has lower ones than its witnesses hold.

**Test.** `a_deposed_leader_does_not_take_its_successors_value_for_a_loss`, in `infra/replica/tests/faults/witnessed.rs`.

**Cost.** One confirmed read for each such value.
