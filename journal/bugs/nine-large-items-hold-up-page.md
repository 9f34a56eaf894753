# Over eight long downloads kept a new message from the desk's page

**Found by** the independent test of the mended desk and pages.

**It showed** behind ten items of 5 MB at 2 Mbit/s: a short message came after 150 to 175 s. Behind one it came in 5 s.

**Cause.** A fetch left at most eight downloads to the next. It waited for any others, and nothing was listed meanwhile.

**Fix.** A fetch of the page's waits 10 s for all its downloads together, and leaves the rest to the next. Sixteen run at once, as before. Beyond that, one begins only if it is under half the size of each that runs.
A larger fixed number would only have moved the limit, and each download keeps up to 8 MB on its way.

Behind twenty items of 3 MB at 2 Mbit/s, three short messages came in 3 s, 2 s and under 1 s. Before the fix, none came within 70 s.

**Tests.** `nine_long_downloads_hold_up_no_later_item_on_the_page`, and `a_message_passes_more_long_downloads_than_the_page_runs_at_once_and_all_arrive`.

**Cost.** The page counts the items on their way, and names one only if it is alone.
