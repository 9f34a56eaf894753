# A witness's other dispute excused a moved bureau

Case: `proof/old-charge-excuses-moved-bureau`.

**Found by** the independent test of the fixes to the survey.

**It showed** when Rome had once contradicted a wrongly surveyed landmark, since revoked. A bureau then moved to Tunis, Rome took the blame, and the bureau gave false proofs. With `--freed`, a later move of Rome lifted the suspension.

**Cause.** [The charges](two-instances-outvote-their-witness.md) were weighed afresh at each report, over all that were ever made. Two separate mishaps then looked like one move of the witness.

**Fix.** Charges are weighed in episodes of 8 s, and whoever is to blame at the end of one stays so. Two sites must speak within one episode. Three may speak at any time, but excuse only those not yet convicted, and a charge about an anchor that was surveyed or removed counts for nothing.

**Test.** `an_earlier_dispute_of_its_witness_excuses_no_anchor_and_a_later_one_frees_none`.

**Cost.** If the witnesses of a misplaced anchor start one by one, the first two are suspended with it. The directory sees just the same as when they are both misplaced.
