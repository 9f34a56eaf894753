# A former story's sound items were called missing

Case: `newsroom/former-story-shown-missing`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as MISSING and exit 1, after the operator took a story from an editor.

**Cause.** The desk remembered that story's deliveries, and could no longer list its items.

**Fix.** It forgets the deliveries of stories that are not hers.

**Tests.** `a_desk_follows_who_has_left_a_story_or_the_network`.

**Cost.** None.
