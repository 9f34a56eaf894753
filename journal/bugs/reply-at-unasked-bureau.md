# Replies waited at bureaus where she never asked

Case: `newsroom/reply-at-unasked-bureau`.

**Found by** the independent test of 0.7.0's newsroom, and of its clients; the case of a home that was put back was a known issue.

**It showed** as "New replies: 0" and exit 0: after `desk reply --bureau`, from a home that was put back, and with `--bureau any` for a bureau newer than her contacts.

**Cause.** `replies` took the bureaus to ask from her home, which cannot know them all.

**Fix.** It asks every bureau of the roster. Her home decides only whose silence is a failure, and the others are named as passed over. The next fetch also stores a reply at its item's bureau.

**Tests.** `replies_are_found_at_a_bureau_that_her_home_does_not_know_of`. It replaces two tests of a home that was put back, one of which was expected to fail.

**Cost.** A session with each bureau for each asking, and the wait for any that is down. Each bureau that her policy allows learns that she asks.
