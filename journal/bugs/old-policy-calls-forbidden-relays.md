# Errands under an old policy showed her address in a forbidden country

**Found by** the independent test of the clients.

**It showed** as packets to relays in France after she had forbidden it, with nothing to send. The app was handing in a killed session's count, or the outbox was asking after a stored item.

**Cause.** Each used only the policy of that session or item.

**Fix.** The count also avoids her saved policy. The question also avoids what she has added to that since she posted the item, so an item keeps her saved policy of that time.
To avoid all of her saved policy was dropped on paper: an item that she posted with other countries on purpose might never be asked after.

An item that waits still goes under its own policy, as the manual and the page say.

**Tests.** `the_app_hands_in_a_killed_sessions_count_by_no_relay_that_she_has_forbidden_since` and `asking_after_an_item_avoids_what_she_has_forbidden_since_but_not_what_she_set_aside_for_it`.

**Cost.** One more synced file at each post. If the joined policy cannot be proved, the item is not asked after, and `outbox` exits 1. For an item of 0.7.0, all of her saved policy counts as added.
