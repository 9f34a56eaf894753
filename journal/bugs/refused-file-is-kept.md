# With two stores, a file was uploaded whole and then refused

Case: `vmail/refused-file-is-kept`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as 2 MB sent for nothing, where 0.7.0 refused at once.

**Cause.** The upload moved on although no majority was left.

**Fix.** It moves only while one is.

**Tests.** `an_upload_moves_only_if_a_majority_is_left_and_nothing_of_it_stays_behind`.

**Cost.** None.
