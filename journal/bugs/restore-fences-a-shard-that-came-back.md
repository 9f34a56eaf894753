# A restore fenced a shard that had come back

**Found by** reading, in the independent tests of 0.9.0.

**It showed** in a test that holds the restore up while the replicas are started.

**Cause.** It heard of the groups once, and then read the whole copy through, which may take hours.

**Fix.** If more than a second has passed, it asks the replicas and the witnesses again just before the fence.

**Test.** `a_shard_that_comes_back_while_its_copy_is_checked_is_not_fenced`.

**Cost.** Up to 3 s for such a restore.
