# Days that had no mark passed their audit after a shard went back

Cases: `restore/unmarked-days-pass-their-audit`, also with `--upgrade` and `--idle`. The independent test of the fixes to restores and recovery found them.

**How it showed.** A shard went back past days for which the directory had no mark, since it had been restored or upgraded. The loss was recorded from the first marked day only, and audits of earlier lost days passed.
If the shard had been idle since the directory's restore, no loss was recorded.

**Cause.** [The witness](shard-on-old-disks.md) took every day with receipts to have a mark. And a leader sent its mark only when its tree changed.

**Fix.** A mark says how many leaves came before its day. If the shard has fewer, or has lost the record of a loss, the loss starts on the last earlier day that it holds. An idle leader compares its tree with the marks every 3 s.

**Test.** `a_shard_that_goes_back_fails_the_audits_of_days_whose_marks_the_directory_lost`, in `cli/tests/restore/dates.rs`.

**Cost.** One directory read every 3 s for each idle shard.

**Option not taken.** Always starting from the shard's last earlier day would fail that day's audits even when the marks show it to be whole.
