# After she redrew her area, she was told of no disowning

**Found by** the independent test of the clients. No release had this.

**It showed** as an empty `fallen` for good, and a complaint of too many areas.

**Cause.** The question about an item avoids both its area and her present one. Each has all the discs that a policy may have.

**Fix.** When two policies have too many discs together, some discs grow to take in their neighbours. The page's search for hosts uses the same rule.

If the two together forbid every bureau, the question is still not asked: either policy alone would let it cross what the other forbids. `unjudged` in `--json` and the page then say so, and name the items. [`outbox` fails](unjudged-item-passes-outbox.md).

**Test.** `two_full_areas_make_a_policy_that_covers_both_and_little_else`.

**Cost.** The joined area is a little wider than the two.
