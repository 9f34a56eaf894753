# Editors lost the witnesses at a change of keys

Found by the independent tests of 0.9.0 (`upgrade/editors-locked-out-by-change-of-keys`), and in this round's tests of the operator's tools.

**How it showed.** After new witnesses and then new keys, no editor could fetch. `status` could also put the retired key's signature back into `network.toml`.

**Cause.** A witness keeps the copy of its set that the old key signed, and replicas and the folder took that in place of their own. An editor's file kept her first set.

**Fix.** A holder keeps its own copy of an equal set. An editor believes the key that her file had when the command began, and writes the set down with the new keys. `WitnessSet::age` is the one order of sets.

**Test.** `running::an_invitation_does_not_grow_and_an_editor_follows_new_witnesses_through_changes_of_keys`.
