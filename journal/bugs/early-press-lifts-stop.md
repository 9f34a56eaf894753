# **Check now** lifted a stop that came after it

**Found by** the independent test of the mended pages.

**It showed** as a download that went on past her `--stop-after`, if she had pressed the button while it ran.

**Cause.** The press was kept until the asking ended, and then counted as her word to go on.

**Fix.** The press itself lifts a stop, and only one that the page shows. The loop that asks heeds any stop that it finds. A stop is also noted before its session closes, so a kill in that wait does not lose it; no test kills it there.

**Test.** `checking_now_while_replies_are_being_fetched_lifts_no_later_stop`.

**Cost.** If a command's asking has stopped and the page does not show that yet, her first press only shows it.
