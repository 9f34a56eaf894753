# A large reply held back a short one at another bureau

**Found by** the independent test of [the mend for one bureau](large-reply-blocks-replies.md).

**It showed** as a short reply that came only after all of a large one.

**Cause.** Each bureau's replies were fetched before the next was asked.

**Fix.** A reply of over 1 MB is left until every bureau has been asked. Every 30 s, its download waits while her other bureaus are asked again. One that fails then is not asked again in that run.

Two options were dropped on paper. Asking beside the download could make round trips late. Cutting it into several sessions would start her `--stop-after` afresh each time.

**Tests.** `a_large_reply_holds_back_no_short_one_at_another_bureau` and `a_long_download_gives_way_to_a_short_reply_that_has_come_at_another_bureau`.

**Cost.** With several bureaus, a large reply takes one more session, and one for each of her other bureaus every 30 s.
