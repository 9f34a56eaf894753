# One large item held up the desk's other commands

**Found by** the independent test of the clients, in the code.

**It showed** as `desk fetch` and `desk dismiss` failing on a lock after two minutes, while the page was fetching.

**Cause.** One lock covered a whole fetch.

**Fix.** It now covers only reading the log and saving the desk's notes. Each item has a lock for each folder that it goes to, and storing replies again has one.

**Test.** `a_fetch_that_is_long_over_one_item_holds_up_no_other_command`.

**Cost.** An empty file for each item and folder.

**Left.** A fetch into the page's own folder gets all the other items, waits two minutes for that one, and calls it `NOT FETCHED`. The page itself asks for no later item until its download ends.
