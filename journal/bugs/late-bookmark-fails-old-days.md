# A bureau that came back late after a restore failed sound days for good

**Found by** the independent check of clients' records under faults. Case: `restore-fails-sound-old-day`.

**How it showed.** A shard of 100 days was restored from that evening's backup, and the audit of its first days then failed.

**Cause.** The shard had since joined two old spans, and so lacked one that the bureau's bookmark still had.

**Fix.** A span that both have stands for all that were filed before it.

**Test.** `a_head_from_before_a_restore_fails_no_old_day_that_the_shard_has_since_joined_to_another`.

**Cost.** None.
