# `send-file` called content Proved that had no receipts

Case: `record/content-proved-without-receipts`. The record of 0.7.0's clients under faults found it.

**How it showed.** After an attempt that was killed, `send-file --accept-proved-content` said that the file had no known verdict, then that all of its content was Proved, and exited 0. The audit failed.

**Cause.** [The same rule](certificate-without-receipts.md) as in certificates.

**Fix.** The sender's account uses `Content::of`, and is not known while any byte lacks a saved verdict.

**Test.** `unproved_round_trips_leave_the_content_proved_only_if_their_keys_are_known_to_have_stayed_here`, which had asserted the wrong answer for a killed attempt.

**Cost.** None beyond that entry's.
