# One large item held up the desk's other commands

**Found by** the independent test of the clients, in the code.

**It showed** as `desk fetch` and `desk dismiss` failing on a lock after two minutes, while the page was fetching. The page itself asked for no later item meanwhile.

**Cause.** One lock covered a whole fetch.

**Fix.** It now covers only reading the log and saving the desk's notes. Each item has a lock for each folder that it goes to, and storing replies again has one.
After 10 s the page leaves a download to go on by itself, says so, and takes it up in its next fetch. It leaves up to eight.

**Test.** `a_fetch_that_is_long_over_one_item_holds_up_no_other_item_or_command`.

**Cost.** An empty file for each item and folder.

**Mended later.** [Over eight downloads](nine-large-items-hold-up-page.md), and [a fetch into the page's own folder](fetch-waits-for-the-page.md).
