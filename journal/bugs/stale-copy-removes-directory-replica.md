# An outdated copy of the operator's folder removed a replica of the directory

Case: `tools/stale-copy-removes-directory-replica`. The independent test of the fixes to the operator's tools found it.

**How it showed.** From a copy that had missed changes of keys, `remove-replica` exited 0 and wrote a `network.toml` that locked reporters out.

**Cause.** It lacked [the check of the folder's keys](stale-copy-replaces-directory-replica.md).

**Fix.** It makes the check first, by the directory's ledger alone, which can be read whenever a removal can be made.

**With `--force`.** The check came after the removal, when the directory answered again, so the command failed with the replica gone and `network.toml` written. And a check that got no answer was passed over.
Now it first only stops the others waiting, which is right whatever the folder's age. That brings the directory up, and the check and the removal follow as without force.

**Tests.** `a_copy_of_the_folder_that_missed_a_change_of_keys_hands_out_none_but_still_revokes`, in `cli/tests/orders/together.rs`, and `a_forced_removal_is_refused_before_it_is_made`, in `cli/tests/orders/outdated.rs`.

**Cost.** One more read of the directory.
