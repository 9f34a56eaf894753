# A confirmed reply died with its bureau

Case: `newsroom/reply-lost-with-its-bureau`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as a reply that never came once its bureau was revoked, while `desk fetch` exited 0.

**Cause.** The desk went through the roster's bureaus, and looked only at the replies that named each.

**Fix.** Each fetch accounts for every kept reply. A reply is due at its item's bureau, or at all the others once that has left, since the desk cannot know which of them the reporter can prove a way to.

**Tests.** `an_item_and_a_reply_outlive_their_bureau`.

**Cost.** Each remaining bureau gets a sealed copy.
