# A reply and an item were lost at a bureau that gave up its inbox

**Found by** the independent test of the clients.

**It showed** as a confirmed reply that never came while `desk fetch` exited 0, and an item that stayed "stored" and never went again.

**Cause.** Only a name that had left the roster counted as gone. The desk passed over a bureau with no inbox in silence, and the outbox took it for one that is down.

**Fix.** The desk, the outbox and `replies` take a bureau whose every instance says that it has no inbox for one that has left. A reply is also stored at all the others if the bureau that its editor named for it is gone. If no bureau has an inbox, the editor is told.

**Tests.** `an_item_and_a_reply_outlive_their_bureaus_inbox`.

**Cost.** Each remaining bureau gets a sealed copy. A fetch now fails if one instance of a bureau has no inbox and another is silent, since that one may have it.
