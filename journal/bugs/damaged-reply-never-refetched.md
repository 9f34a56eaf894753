# A reply that was damaged in her home was never fetched again

Case: `storage/damaged-reply-never-refetched`.

**Found by** the independent test of 0.7.0's storage.

**It showed** as a `replies --out` that failed every time.

**Cause.** Only a damaged cover had a reply dropped, and that without a word.

**Fix.** Whatever finds damage marks the reply. A marked one is fetched again, and `replies` fails until a bureau has given it. `--out` reads through what it will write before it asks.

**Tests.** `a_reply_that_is_damaged_in_her_home_is_fetched_again_or_is_said_to_be_lost`.

**Cost.** `--out` reads an old reply twice.
