# A rehearsal with copies of the witnesses can still delete from the real stores

**Found by** the independent test of the new rules for stores. **Still open,** with no test.

**It showed** when the rehearsal ran copies of the witnesses' homes and listed the real stores, while the real log was down for 30 s. Its prune deleted a held day. `status` then failed, and the backup kept its copies.

**Cause.** It has every key and file that a true restore has, and the real shard shows no sign of life.

**What would mend it.** Only a long wait after every restore, which would keep pruned receipts in the stores for as long. It was not tried.
