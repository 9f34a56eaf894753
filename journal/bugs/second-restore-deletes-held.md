# A second restore of one backup deleted its held receipts

The independent test of the later mends of restores found it.

**How it showed.** The first restore saved three held receipts again. The second exited 0, and left none. No release had this.

**Cause.** [Pruning part of a segment](restore-keeps-pruned-receipts.md) recorded the whole copy as seen by the prune, and the folder learned that.

**Fix.** That mend is undone.

**Test.** `each_restore_from_one_copy_brings_its_held_receipt_back_until_that_is_pruned_too`, in `nodes/log/src/machine/tests.rs`.

**Cost.** The older bug was back, until [it was mended anew](restore-keeps-pruned-receipts.md).
