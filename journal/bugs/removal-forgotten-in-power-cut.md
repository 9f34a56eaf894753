# A power cut just after a removal left a group waiting for the removed replica

Found by the independent test of 0.6.0's operator's tools. Case: `tools/removal-forgotten-in-power-cut`.

**Cause.** A restarted replica knows a change of members to be committed only once it has saved it, which it did a moment after `remove-replica` had returned.

**Fix.** The leader answers once most voters have saved the change, or after 5 s of slow disks.

**Test.** `a_power_cut_just_after_a_removal_leaves_nobody_waiting_for_that_replica`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** About a tenth of a second for each change.
