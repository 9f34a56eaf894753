# Another copy of the operator's folder handed out outdated keys

Found by the independent test of the operator's tools.

**How it showed.** After `change-keys` in one copy, `add-editor` in another wrote a `network.toml` without the new spare keys, so her audits would fail after the next change.

**Cause.** A change of keys left no trace outside its folder.

**Fix.** It gives the directory an empty order, whose id is made from the number of keys and the keys themselves. `invite`, `add-editor`, `add`, a shard's new replicas and `change-keys` refuse if the directory has such an
order for later or other keys. Of two changes at once, one is refused. Revoking needs no keys, and works from any copy. A change that 0.5.0 made is recorded by the next of those commands in its folder.

**Test.** `a_copy_of_the_folder_that_missed_a_change_of_keys_hands_out_none_but_still_revokes`, in `cli/tests/orders/together.rs`.

**Cost.** `change-keys` needs the directory.

**Passed over.** Fetching the public keys would leave that copy without the secret ones that new replicas need. For new replicas of the directory, see [stale-copy-replaces-directory-replica.md](stale-copy-replaces-directory-replica.md).
