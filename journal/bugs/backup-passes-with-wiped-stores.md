# An inbox's backup passed when most stores were wiped and the rest were down

**Found by** [an earlier mend](upgrade-with-store-down.md), which admitted it.

**How it showed.** The backup exited 0 without the items.

**Cause.** An empty majority was marked as a new inbox, so that editors could list it, and a backup trusted the same mark.

**Fix.** That mark now says `new` until the store has been compared with every other. Listings count it. A backup copies all that it can, and then fails and names the unread store.

**Test.** `a_backup_fails_if_a_majority_was_wiped_and_the_store_that_is_left_is_down`. The seeded runs no longer excuse a wiped majority.

**Cost.** The backup of a new inbox fails too, until each store has answered once.
