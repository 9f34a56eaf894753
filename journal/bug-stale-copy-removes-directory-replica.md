# An outdated copy of the operator's folder removed a replica of the directory

Case: `tools/stale-copy-removes-directory-replica`. The independent test of the fixes to the operator's tools found it.

**How it showed.** From a copy that had missed changes of keys, `remove-replica` exited 0 and wrote a `network.toml` that locked reporters out.

**Cause.** It lacked [the check of the folder's keys](bug-stale-copy-replaces-directory-replica.md).

**Fix.** It makes the check first. With `--force` it does so after the removal, when the directory answers again, and then fails with the same advice.

**Test.** `a_copy_of_the_folder_that_missed_a_change_of_keys_hands_out_none_but_still_revokes`, in `cli/tests/orders/together.rs`.

**Cost.** One more read of the directory. If that fails, the removal goes ahead unchecked, since the directory may need it to recover.
