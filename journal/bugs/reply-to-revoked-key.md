# A reply was confirmed to a revoked key

Case: `newsroom/reply-to-revoked-key`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as "stored for her to fetch", of a reply that she never could.

**Cause.** The desk asked the directory about the editor alone.

**Fix.** It asks about the sender too, and refuses. A fetch names each recent reply whose reader has been revoked since.

**Tests.** `a_desk_follows_who_has_left_a_story_or_the_network`.

**Cost.** One more read of the directory in a fetch that has recent replies.
