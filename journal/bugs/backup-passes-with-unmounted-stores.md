# A backup passed with two stores unmounted

Case: `inbox/backup-passes-with-unmounted-stores`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as exit 0 without three messages, and the same once the disks were back.

**Cause.** A missing folder read as an empty store, and counted towards the majority.

**Fix.** A store gets its `format` once it has caught up, and only such stores make a majority. An empty store that takes no write is unread.

**Tests.** `a_backup_fails_if_the_stores_that_have_an_item_are_not_mounted_or_die_meanwhile`.

**Cost.** While one of three stores is down and another is new, backups and editors' listings are refused.
