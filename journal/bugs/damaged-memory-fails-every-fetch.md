# One damaged file at the desk failed every fetch

**Found by** the independent test of the clients, in the code.

**It showed** as exit 2 from each `desk fetch`, and no new item on the page, once `data/desk/memory.json` was damaged.

**Cause.** The file was read before anything else, although nearly all of it comes from the log.

**Fix.** A fetch sets it aside, says so, reads the log again and goes on. Each dismissal, which the log does not have, is also a file of its own.

**Test.** `a_damaged_memory_keeps_no_item_from_her_and_undoes_no_dismissal`.

**Cost.** That one fetch exits 1. What the log no longer had was forgotten, until [the memory got a copy](damaged-desk-files-forget-items.md).
