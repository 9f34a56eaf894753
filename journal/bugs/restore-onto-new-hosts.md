# A group whose hosts were gone with their addresses could not be restored

Case: `operator/restore-onto-new-hosts`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** The restored survivor waited for two dead addresses, and `replace-replica --force` needed a majority of the old members.

**Cause.** A restore founded the group on its present members, which only the running group could change.

**Fix.** `restore --replace OLD=NEW` lists a new replica and unlists the old one before it fills the homes.

**Test.** `groups_are_restored_onto_new_addresses_and_a_shard_that_the_backup_lacks_says_what_it_lost`, in `cli/tests/restore/doubting.rs`.

**Cost.** A shard's replicas can be replaced only while the directory runs.

**Passed over.** Letting `--force` shrink a group to a minority would give one disk the history, with no record of a loss.
