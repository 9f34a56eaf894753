# Over eight long downloads keep a new message from the desk's page

**Found by** the independent test of the mended desk and pages.

**It shows** behind ten items of 5 MB at 2 Mbit/s: a short message came after 150 to 175 s. Behind one it came in 5 s.

**Cause.** A fetch leaves at most eight downloads to the next. It waits for any others, and nothing is listed meanwhile.

**Open.** No mend was tried.

**Test.** `known_issue_nine_long_downloads_hold_up_no_later_item_on_the_page`.
