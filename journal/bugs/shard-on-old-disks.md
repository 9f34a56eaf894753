# An audit passed after a whole shard went back

Cases: `restore/shard-newer-than-backup`, and the gap that [restores.md](../restores.md) left open. The independent test of 0.5.0's operator's tools found the first.

**How it showed.** All of a shard's replicas started on old disks, or on the empty ones that `admin add` had written. It served, and a new editor's audit passed on what was left.

**Cause.** No disk can tell that it is old, and nobody else knew how far the shard had come. `restore` had no way to restore a shard that the backup lacked.

**Fix.** The leader keeps the directory told of its tree, which keeps the last mark of each of 64 days (`nodes/log/src/witness.rs`). A new leader, and every audit, compares the tree with those marks. One that it does not extend is a
loss from that day on, and is recorded as a restore is. `restore --group` starts a shard that the backup lacks from an empty copy.

**Test.** `an_audit_fails_after_all_of_a_shards_disks_go_back` and `groups_are_restored_onto_new_addresses_and_a_shard_that_the_backup_lacks_says_what_it_lost`, in `cli/tests/restore/doubting.rs`.

**Cost.** Up to two small directory commands a second for each busy shard, and one directory read for each shard in an audit.

**Left.** A loss of only the receipts of the last second, or of those saved while the directory was down, is not seen, nor is one in which the directory went back as far. Waiting for the mark before saying "saved"
would close the first two, but saving must go on without the directory. [Endpoints bear witness too](hosts-rolled-back-audit-passes.md), which closes the first two and narrows the last.
