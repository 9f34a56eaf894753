# No file could be sent while the inbox's own folder failed

**Found by** a reading of 0.7.0's manual for limits that break a promise.

**It showed** as a refusal of every file, with two of three stores sound.

**Cause.** Uploads gathered only there, and the inbox did not start without it.

**Fix.** An upload moves on to the next store that is a folder. An inbox with three stores starts without its own.

**Tests.** `files_are_stored_while_the_inboxs_own_folder_is_dead_even_after_a_restart`, `a_full_own_folder_costs_no_file`.

**Cost.** The upload starts again. Only the own folder knows of uploads by releases up to 0.6.0, so meanwhile the inbox casts doubt on each file that was there when it started. An inbox whose other stores are all buckets still takes no file.
