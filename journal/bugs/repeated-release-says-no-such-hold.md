# A repeated release said that there was no such hold

Case: `known/repeated-release-says-no-such-hold`.

**Found by** the independent tests of 0.9.0.

**It showed** when the first was killed after the ledger had it. In the power check that could not be told from a lost hold.

**Cause.** It looked only at holds that stand.

**Fix.** If the ledger has a hold of that name, it says "already released" and exits 0. The power check and the seeded search now take "no hold called" for a lost hold at any try.

**Test.** `a_hold_needs_a_receipt_that_is_not_pruned_and_a_release_can_be_repeated`.
