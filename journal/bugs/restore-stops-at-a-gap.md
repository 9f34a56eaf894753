# A restore left archived receipts after a gap, a pruned day or 1 GiB

**Found by** reading the code. It was on the list of known issues.

**How it showed.** They were whole in the stores, and no editor could read them. Held receipts of a pruned day were not even named.

**Cause.** The restore saved each record again, through memory. After a gap they would have taken other leaves, which a pruning could name by mistake.

**Fix.** One command adopts a segment where it lies, with its tiles' hashes, its totals and its attempts. It keeps its leaves, and a gap is filled with padding. Only what a pruning names is left out, and only the copy's open segment is saved again.

At first the replicas got no files, so a segment that one store had rested on that store alone (`taken-back-rests-on-one-store`). Up to 1 GiB is now brought to them, and dropped by the usual rule.

**Test.** `a_restore_takes_back_a_held_story_that_lies_between_pruned_segments`, and those that start with `a_restore_` in `nodes/log/src/machine/tests/archiving.rs`. An archive of over 1 GiB was not tried.

**Cost.** A gap's hashes are gone, so audits of later days show their receipts, and still fail. Beyond that 1 GiB, a segment rests on whichever stores have it, until the leader has refilled the others.
