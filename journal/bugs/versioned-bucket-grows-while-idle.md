# A bucket that keeps versions grew while its shard was idle

**Found by** an independent test of the operator's tools in 0.9.0.

**It showed** on MinIO, which got two versions every 3 s. With a cap on an object's versions, the archive then stopped for good.

**Cause.** The leader writes its mark and its echo at every look, and only a prune destroyed versions. An inbox's trial of writing had the same fault.

**Fix.** The leader destroys their old versions every 15 s, and an inbox those of its trial at each inspection.

**Tests.** `only_the_old_versions_of_that_very_object_are_removed`.

**Cost.** Two listings for each bucket every 15 s.
