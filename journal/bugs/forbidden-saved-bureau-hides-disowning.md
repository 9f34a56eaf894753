# `outbox` named no fallen item if she forbade her saved bureau's country

**Found by** the independent test of the mended desk and pages.

**It showed** as `"fallen":[]` and exit 0 after the bureau that she had posted to was disowned.

**Cause.** The outbox rightly did not call the saved bureau. But it asked another only if that one might have left.

**Fix.** It now asks another in both cases, and avoids what she or any of those items forbids.

**Test.** `a_sender_who_forbids_her_saved_bureau_learns_of_a_disowning_at_another`.

**Cost.** A bureau that she has not named sees a session of hers, which has no story.
