# After a change of keys, a restore from before the archive took nothing back

**Found by** the independent test of the operator's tools. Case: `changed-keys-stop-take-back`.

**How it showed.** It said that it could not take back sound segments.

**Cause.** It made the archive's key from today's signing key.

**Fix.** It tries each of the log's keys that the folder has.

**Test.** `a_restore_with_new_witnesses_takes_back_what_the_archive_has_and_calls_no_day_whole`.

**Cost.** None.
