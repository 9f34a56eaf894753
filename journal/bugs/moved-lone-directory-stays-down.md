# A lone directory that had been moved stayed down at its next start

Case: `restore/moved-lone-directory-stays-down`. The independent test of the fixes to restores and recovery found it.

**How it showed.** After `add-replica` and `remove-replica`, the one replica that was left waited for ever, at its next start, for the one that it had removed.

**Cause.** The fix for [a group that split](grown-group-splits.md) has a lone voter wait for all that its `network.toml` names. No disk recorded who had been removed.

**Fix.** A save lists the nodes that have left the group, by a change of members or by a restore, and a replica drops those from the list in its settings. A new replica always has a new key, so none of them can be a member again.

**Test.** `a_lone_replica_that_was_moved_does_not_wait_for_the_one_that_it_replaced`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** 32 bytes in the manifest for each removal. Removals under 0.5.0 left no record, so such a replica needs the present `network.toml` at the upgrade. Guessing instead would let an old disk lead alone.
