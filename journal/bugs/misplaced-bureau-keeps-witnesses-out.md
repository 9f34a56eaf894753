# A misplaced bureau that started first kept out all who contradicted it

Case: `proof/misplaced-bureau-keeps-witnesses-out`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** with a bureau in Tunis that was surveyed in London. Three landmarks started after it, each kept itself out, and the bureau gave false proofs.

**Cause.** Only listed anchors timed each other, and a starting one with one conflict only waited.

**Fix.** Unlisted anchors time the listed ones, and report to [the stored charges](two-instances-outvote-their-witness.md). With two sites against it the bureau goes, and the landmarks are listed.

**Tests.** `witnesses_that_are_not_listed_have_a_misplaced_anchor_suspended`, and `a_witness_that_never_got_listed_…` in `outages`.

**Cost.** An unlisted anchor sends each listed one a challenge every 30 s.
