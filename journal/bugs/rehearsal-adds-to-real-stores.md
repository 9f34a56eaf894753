# A rehearsal added its receipts to the real archive

**Found by** the author of the [rules for stores](../believing-a-store.md), who left it open.

**It showed** by reading. A rehearsed restore that lists the real stores copies its segments there, and the real shard adopts them.

**Cause.** Only deleting asked who owns a store.

**Fix.** A history that is not a store's owner adds nothing for its first 9 s. If it hears another leader there, it adds nothing until that has been still for as long as a deletion would wait. `status` names the store.
A true restore hears nobody, so it has its archive after 9 s.

**Test.** `nothing_is_added_to_a_store_in_which_another_history_is_at_work`. The test plays the other leader.

**Left.** If the real log is down for the whole rehearsal, nothing tells the rehearsal from [a true restore](rehearsal-with-copied-witnesses.md), and it writes.
