# `replies` hid a bureau's failure during a long download

**Found by** a review of [the mend that has a download give way](large-reply-blocks-other-bureau.md). It was never released.

**It showed** in the code: `replies` could exit 0 with a listed reply unfetched, or a session's receipts unsaved.

**Cause.** The outcome of each visit to another bureau was dropped.

**Fix.** Such a visit is retried as any other. If it still fails, the download goes on, and the command then fails and names that bureau.

**Test.** `a_bureau_that_fails_while_a_download_gives_way_to_it_fails_the_command`.

**Cost.** The download waits for the retries. The command fails even if that bureau had nothing new.
