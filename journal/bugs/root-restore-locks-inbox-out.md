# A restore by root locked the inbox out

Case: `vmail/root-restore-locks-inbox-out`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as "Permission denied" for every item afterwards.

**Cause.** Root's files were private to root. The first guard looked only at `messages/`, which a new disk lacks.

**Fix.** `restore` and `remove` refuse a folder that is another user's.

**Tests.** `no_command_writes_to_another_users_inbox`.

**Cost.** None.
