# A sender went on calling disowned round trips Proved

A later independent test of 0.7.0's clients found it.

**How it showed.** After a disowning, `send-file` counted an earlier attempt through that bureau as Proved, and exited 0. Her outbox and page did the same for items, as the manual admitted.

**Cause.** The count of attempts knew of no disowning, and the outbox never asked again.

**Fix.** The endpoint holds the attempts' anchors to its roster. If one is disowned, all their round trips count as Unproved, and the content as exposed. The outbox asks that of each stored item whenever it asks after it.

**Test.** `a_sender_learns_that_an_anchor_which_timed_her_item_or_an_earlier_attempt_is_disowned`.

**Cost.** One more round trip for each stored item in each run of the outbox. The log is read for it only on a network that has disowned an anchor.

**Left.** An offline `verify` can know only of the list that it is given, and says which that is.
