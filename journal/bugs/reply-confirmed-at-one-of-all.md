# A reply was confirmed only at a bureau that she forbids

**Found by** the independent test of the clients.

**It showed** as exit 0 from both `desk reply` and `replies`, with no reply, once her bureau had left.

**Cause.** The reply was due at all the other bureaus, but was confirmed after the first.

**Fix.** It is confirmed once all that have an inbox have stored it.

**Tests.** `a_reply_to_an_item_whose_bureau_has_left_is_confirmed_only_once_all_the_others_have_it`.

**Cost.** Such a reply exits 1 while any bureau is down, unless the editor names one.
