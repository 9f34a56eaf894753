# Disks from before the upgrade called no roll

**Found by** the independent test of [the fix that caused it](old-disks-believed-until-told.md). Case: `old-050-disks-call-no-roll`.

**It showed** as a revoked reporter being served, by a directory on its disks of 0.5.0 beside anchors with empty ones.

**Cause.** An older state opened with nobody on its roll.

**Fix.** Its roll begins with the anchors that it lists.

**Test.** `an_inherited_state_waits_for_the_anchors_that_it_lists`. Only the case was run without the fix.
