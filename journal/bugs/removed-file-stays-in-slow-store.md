# A removed file stayed in a slow store

Case: `vstore/removed-file-stays-in-slow-store`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as a file in a bucket, and in the next backup, after `inbox remove` had exited 0.

**Cause.** Its first copy was still on its way. Only refills looked for a note afterwards.

**Fix.** Every write does.

**Tests.** `a_copy_that_arrives_after_its_removal_does_not_stay`.

**Cost.** One more small read for each copy.
