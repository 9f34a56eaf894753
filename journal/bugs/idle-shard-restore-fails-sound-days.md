# Restoring an idle shard failed months of sound audits

Case: `restore/idle-shard-restore-fails-sound-days`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** A shard that had been full for 90 days was restored from that day's backup, and audits of all 90 days failed for good.

**Cause.** The loss began on the day of the copy's last receipt.

**Fix.** The leader commits each new day. A loss begins at the last receipt, or on the day before the last one noted if that is later.

**Test.** `receipts_and_losses_take_the_date_of_a_majority_of_the_shard`, in `cli/tests/restore/dates.rs`.

**Cost.** One command a day. A copy that an earlier release made has no such note.

**After a second restore** (`members/second-restore-fails-sound-days`, by the independent test of 0.6.0's changes of members). An endpoint's mark counted the first restore, so the second was taken for that one, and the shard recorded
another loss from its last receipt on. Any recorded loss that spans the mark's day accounts for it. `a_second_restore_from_one_backup_accounts_for_what_was_saved_since_the_first`, in `nodes/log/src/machine/tests/losing.rs`, shows it.
