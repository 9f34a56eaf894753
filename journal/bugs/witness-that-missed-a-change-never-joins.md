# A witness that had missed a replacement could not join once another was lost

Case: `power/witness-that-missed-a-change-never-joins`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** Three of four ran, and the network stayed down for good.

**Cause.** It copied only from a sealed quorum of the old set, or from a serving quorum of the new, which it was needed to make up.

**Fix.** One serving member holds all that the old set confirmed, so a copy from that one is enough. The witness is then like any that has missed some writes. For the same reason, a sealed quorum needs only one member that has served.

**Test.** `a_witness_that_missed_a_change_joins_though_another_is_lost_since`, in `infra/witness/tests/sets.rs`. The model in `recovery_model/witnessed/quorums.rs` has the first rule.

**Cost.** None.
