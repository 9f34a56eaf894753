# Part of a removed file stayed where its upload began

Case: `vmail/removed-file-stays-in-first-folder`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as 3 MB of 4 in `partial/`, after `inbox remove` had exited 0.

**Cause.** Nothing discarded an upload in the folder that it had left.

**Fix.** That is done once the file is stored, and again when it is removed.

**Tests.** `an_upload_moves_only_if_a_majority_is_left_and_nothing_of_it_stays_behind`.

**Cost.** None.
