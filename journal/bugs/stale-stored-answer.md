# "Stored" was answered from memory, of a file that had been changed

Case: `transfer/stale-stored-answer`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as exit 0 and `its hash is checked`, after an editor had overwritten the file.

**Cause.** A check's outcome was kept for 60 s, for whoever offered the file next.

**Fix.** An outcome goes only to connections that asked while the check ran. Any other offer starts a new check. A check also fails if the file changes while it is read.

**Tests.** `the_outcome_of_a_check_is_told_only_to_those_who_waited_for_it`.

**Cost.** A sender whose connection breaks just as a check ends waits for a second one.

**Passed over.** Comparing the file's dates before giving a kept outcome. A file that an editor moves at once would then be asked for again, perhaps for ever.
