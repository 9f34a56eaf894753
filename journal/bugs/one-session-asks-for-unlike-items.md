# Asking after an item missed a country that she had forbidden since

**Found by** the independent test of the clients, in the code, and then reproduced. No release had this.

**It showed** with two items of one policy at one bureau. She had set a country aside for the first, and forbade it only after the second. The session that asked after both did not avoid it.

**Cause.** Items shared a session if their terms were alike, and it took the first one's profile. That also depends on what she had saved when she posted it.

**Fix.** They share one only if that is alike too.

**Test.** `what_she_set_aside_for_one_item_is_still_avoided_in_asking_after_another`.

**Cost.** One more session for each saved policy under which stored items were posted.
