# A landmark that was revoked under 0.5.0 was a volunteer under 0.6.0

Case: `tools/upgrade-keeps-revoked-landmark`.

**Found by** the independent test of the operator's tools.

**It showed** five minutes after the revocation, when it registered again. It could then be a reporter's entry.

**Cause.** 0.5.0 kept no list of revoked keys, and its landmarks do not say that they are anchors.

**Fix.** The snapshots show who was one. Each replica, when it first leads, reads their lists of anchors, and bars every key that is no longer a node's (`inheriting.rs`).

**Test.** `an_anchor_whose_revocation_was_not_recorded_is_barred_by_the_old_snapshots`.

**Cost.** One pass over those lists after each start, beside its work. A landmark that 0.5.0 revoked before it was ever listed is not known.
