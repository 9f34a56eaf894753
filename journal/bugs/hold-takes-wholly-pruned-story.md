# A hold was confirmed on a story that was wholly pruned

Case: `restore/hold-takes-wholly-pruned-story`.

**Found by** the independent tests of 0.9.0.

**It showed** when the story shared a segment with a held one.

**Cause.** The search for what a hold would keep did not ask the ledger.

**Fix.** It leaves out pruned sessions.

**Test.** `a_hold_needs_a_receipt_that_is_not_pruned_and_a_release_can_be_repeated`.
