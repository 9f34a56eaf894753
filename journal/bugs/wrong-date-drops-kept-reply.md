# One fetch under a wrong date deleted an editor's copy of a reply

Case: `storage/wrong-date-drops-kept-reply`.

**Found by** the independent test of 0.7.0's storage.

**It showed** as a lost reply that no fetch stored again.

**Cause.** A copy's age came from its folder's time and her own clock.

**Fix.** The 90 days count from the later of her date and the directory's at the first fetch, to the earlier of them. A copy also keeps its hash, so that a damaged one is not stored.

**Tests.** `one_wrong_date_drops_no_copy`, `a_damaged_copy_is_given_to_no_bureau`.

**Cost.** Copies from 0.7.0 are kept for 90 days more.
