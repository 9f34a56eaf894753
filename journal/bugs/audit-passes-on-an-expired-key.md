# An audit passed on a key whose last day was over

Found by the independent tests of 0.9.0 (`upgrade/audit-passes-on-expired-log-key`, `upgrade/resumed-change-gives-later-deadline`).

**How it showed.** The audit exited 0 and wrote a bundle that could never verify. A resumed change also told the operator of a later day than editors had.

**Cause.** Only `verify` applied the last day, and each run of `change-keys` worked it out afresh.

**Fix.** A reading is refused if its checkpoints' keys vouch for nothing of today. The folder takes the day from the directory's succession, and prints it.

**Test.** `running::status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file`.
