# A restore from an outdated copy of the operator's folder handed out its old keys

Found while mending [the same in `replace-replica`](stale-copy-replaces-directory-replica.md).

**How it showed.** From a copy that had missed `change-keys`, `restore --replace` wrote a `network.toml` without the new keys, and said to hand it out. Any other restore put that file in the homes to copy out.

**Cause.** Only the running directory was asked about changes of keys.

**Fix.** Before it changes anything, every restore asks all that may know: the directory if it answers, the copy of the directory in its source, unsaved entries included, and each running replica's own `network.toml`.
`add-replica` does so too when it goes on with an earlier try. A restore writes the folder's present file and keys into the homes that it fills.

**Tests.** `a_restore_learns_of_a_change_of_keys_from_its_source` and `a_restore_learns_of_a_change_of_keys_from_a_running_replica_or_a_survivors_unsaved_entries`, in `cli/tests/orders/outdated.rs`.

**Cost.** Up to 3 s if the directory runs with no majority. If the newer folder is lost, she must take `network.toml` from a node. After two missed changes, `--replace` also needs the signing keys in use, from the nodes' `signing.key`.

**Left.** If the source is older than the change too, and no replica runs with the new file, [only a bureau can tell](restore-asks-no-bureau-about-keys.md).
