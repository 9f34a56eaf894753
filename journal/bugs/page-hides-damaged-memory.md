# The desk's page told of a damaged memory for only 5 s

**Found by** the independent test of the mended desk and pages.

**It showed** as a page with no trouble, although `memory.json` had been set aside.

**Cause.** The notice was one fetch's trouble, and the next fetch replaced it.

**Fix.** The page keeps it until `desk app` ends, and the terminal has it too.

**Test.** `the_notice_of_a_damaged_memory_outlasts_later_fetches`.
