# A change of keys silenced a revoked endpoint

Found by the independent tests of 0.9.0 (`upgrade/change-of-keys-silences-revoked-bureau`).

**How it showed.** An audit passed with two of six saved receipts, although an endpoint was offering the bookmark that showed the loss.

**Cause.** The directory took a bookmark only under a key in force, and a revoked endpoint can get no new one.

**Fix.** A retired key's bookmark counts, with its days put back to that key's last. It is taken only from a former endpoint that has yet to be heard, since a former operator can sign one too.

**Test.** `a_retired_keys_deposit_counts_up_to_its_last_day_and_only_from_an_endpoint_that_is_yet_to_be_heard`.
