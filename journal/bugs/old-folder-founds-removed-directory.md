# An old copy of the folder restored the directory to removed replicas

**Found by** a tester of the operator's tools, on 0.9.0.

**It showed** when all three replicas had been replaced since the copy. The restore exited 0, and no node found the directory again.

**Cause.** Only a shard's replicas were compared with the witnesses' and the backup's.

**Fix.** The restore is refused if the backup shows that one of the folder's replicas has left, or the witnesses name one that the folder never knew.

**Test.** `the_directory_is_not_restored_to_a_replica_that_was_replaced`.
