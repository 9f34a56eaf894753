# The desk went on with the keys that it began with

Found by the independent tests of 0.9.0 (`upgrade/without-name-fails-after-change-of-keys`, `history/change-of-keys-accuses-her-folder`).

**How it showed.** `without-name` said that the log had no word, and a fetch called a sound `disowned.toml` changed.

**Cause.** Both checked by `network.toml` as it was before a connection rewrote it.

**Fix.** They read the file again.

**Test.** `cli/tests/orders/drills.rs`, and `a_list_that_another_command_has_written_under_a_new_key_is_not_called_changed`.
