# An item at a revoked bureau never went again

Case: `newsroom/item-stuck-at-departed-bureau`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as an item that stayed "stored" for ever, and a `replies` that always failed.

**Cause.** A bureau counted as gone only if the client had never heard its name. Contacts leave out one that is down too.

**Fix.** `Request::Bureaus` has any other bureau give the roster's names, by a confirmed read. If all of an item's bureaus have left, it goes to her saved ones. A name that was never a bureau's sends it nowhere.

**Tests.** `an_item_and_a_reply_outlive_their_bureau`.

**Cost.** One more session whenever her bureau is silent. The answer is not signed: a bureau that lies can have an item sent again, or keep her from asking another for replies in that run, and cannot touch a proof.
