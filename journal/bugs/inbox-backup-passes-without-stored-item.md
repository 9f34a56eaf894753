# An inbox's backup passed without an item that only a silent store had

Case: `known/inbox-backup-passes-without-stored-item`.

**Found by** the independent tests of 0.9.0.

**It showed** when one store had gone back to an old image, and another was down.

**Cause.** A majority was taken to have everything, and nothing in a store shows that it has gone back.

**Fix.** While any store is unread, the backup copies all that the others have, names that store and exits 1. The command knows neither the endpoint nor the witnesses, which could tell more.

**Tests.** `a_backup_fails_while_a_store_is_unread_since_another_may_be_older_than_it_seems`.

**Cost.** A backup exits 1 while a store is down, although it usually lacks nothing.
