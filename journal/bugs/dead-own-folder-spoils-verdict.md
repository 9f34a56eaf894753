# An inbox that started without its own folder spoilt every verdict

Case: `vmail/dead-own-folder-spoils-verdict`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as exit 1 for a new file that went wholly Proved, even once the folder was back.

**Cause.** It could not tell which uploads an earlier release had begun, and so doubted all.

**Fix.** At each start it leaves the list of its uploads in the other stores, and takes it from there if it must.

**Tests.** `an_inbox_that_starts_without_its_own_folder_doubts_only_the_uploads_that_were_there`.

**Cost.** 33 bytes for each file. An inbox that has never started with its own folder still doubts all.
