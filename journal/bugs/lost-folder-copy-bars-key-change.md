# Keys could never be changed again once the newest copy of the folder was lost

Case: `lost-folder-copy-bars-key-change`. The independent test of the operator's tools found it.

**How it showed.** Her only copy of the folder was from before a change of keys. With a node's `network.toml` it worked again, but every `change-keys` failed on a missing file.

**Cause.** A change puts the spare keys to use, and their secrets were only in the lost folder.

**Fix.** `change-keys` refuses before it writes anything, and names `--only-spares`. That lists new spares and keeps the keys in use. Once the file is handed out, a plain change follows.

**Test.** `keys_are_changed_again_after_the_folder_with_the_spares_was_lost`, in `cli/tests/orders/outdated.rs`. The case needs the option.

**Cost.** One option. `network.toml` then lists a key twice, since the last but one is the key in use.

**Passed over.** Doing so unasked would exit 0 with the old keys still signing. Putting new keys in use at once would lock out everyone who lacks the new file.
