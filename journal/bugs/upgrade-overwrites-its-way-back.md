# The steps of an upgrade wrote over the backup that was the way back

The independent test of the operator's tools found it.

**How it showed.** After step 4, 0.5.0 could not restore step 1's backup.

**Cause.** Both steps named one folder, and the old program cannot open what the new one writes there.

**Fix.** Step 4 names a new folder, and says why. Only the manual changed, so no test shows it.
