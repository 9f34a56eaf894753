# A reloaded tab could get its page from another user

**Found by** reading, as the pages were built.

**It showed** only in the design: once the program has ended, anyone can take its port.

**Cause.** The tab stayed at that address.

**Fix.** When the program stops, the tab replaces itself with a page in the browser's own memory. A tab that the browser has unloaded needs [more](restored-tab-shows-stranger.md).

**Tests.** `a_locked_page_shows_nothing_and_gives_no_command_her_key`.

**Cost.** None.
