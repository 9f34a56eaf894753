# A second restore of one backup deleted its held receipts

The independent test of the later mends of restores found it.

**How it showed.** The first restore saved three held receipts again. The second exited 0, and left none. No release had this.

**Cause.** [Pruning part of a segment](restore-keeps-pruned-receipts.md) recorded the whole copy as seen by the prune, and the folder learned that.

**Fix.** That mend is undone.

**Test.** `a_hold_brings_back_no_pruned_receipt_of_a_day_that_had_lost_others`, in `nodes/log/src/machine/tests.rs`, needs the segment kept.

**Cost.** The older bug is back.
