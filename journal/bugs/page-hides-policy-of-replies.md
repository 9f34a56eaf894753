# Replies came under a policy that the page did not show

**Found by** the independent test of the mended pages.

**It showed** once she had removed her last country. Replies then came under her latest item's policy.

**Cause.** The page knew only her saved policy.

**Fix.** It gets the policy of replies from the function that the asking uses, and names it when that is not her saved one. An asking also starts again when that policy changes, as it did for her saved one.

Asking for no replies without a saved policy was dropped on paper: one who posts by command with `--never` would get none on her page.

**Test.** `the_page_shows_what_replies_avoid_once_she_has_removed_her_last_country`.

**Cost.** None.
