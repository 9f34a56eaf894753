# A second restore counted on from below the first

Cases: `restore/second-restore-counts-lower`, with and without `--directory`. The independent test of 0.5.0's restores found it.

**How it showed.** With an older operator's folder and a slow date, an old disk beat the restored shard, and nobody could send under a restored directory.

**Cause.** The start came from her clock and her folder alone, and the higher term won.

**Fix.** Terms decide nothing between [histories](unused-restore-rolls-back-shard.md). The start is also above every term, entry and directory position that a running replica reports, and the clock is the middle one of
theirs and hers. If none answers, a date before the copy's own is refused, and any other is shown to her.

**Test.** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_running_nodes_have_seen`, in `cli/tests/restore/doubting.rs`, and the lower term in `a_restore_takes_effect_only_on_a_majority_whatever_its_term`.

**Cost.** A restore asks every group, not only those that it restores.

**With nobody to ask.** If no log replica has followed the directory, a restore counts on from ten years past the date. That is above all that the directory used, and all that restores with such a replica did, however old the
folder and slow the date. `a_restore_with_an_old_folder_and_no_replica_running_uses_no_number_twice`, in `cli/tests/restore/unheard.rs`, shows it.

**After one that heard nobody.** A second restore of that kind, with a folder from before the first, counted too low if the date was slow, or if further restores had leapt hours ahead. A copy from after the first
has its numbers, so this takes a backup from before it, and most likely the same one. So each restore now notes its start in the backup, as `restored`, and the next counts on from there.
`a_restore_with_an_old_folder_counts_on_from_an_earlier_one_of_that_backup_that_heard_no_node` shows it. The test above now restores from a twin of the backup, so that the note does not help it.

**Left.** The same with another old copy, or a backup that cannot be written to. The restore then has the very folder, copy and date that the first may have had, so
no rule can be sure to count higher. Nodes refuse the directory, and a restore with the newer folder or a later date mends that. Having the directory leap when an anchor shows it a higher number was passed over: it
looks just like one on old disks, which must not be believed. That holds even for an anchor's first word after a restore, since the disks may be an earlier restore's, which lack later revocations.
The former test "a restore with an old folder and another backup counts on from an earlier one that heard no node" was expected to fail.

**Since then.** [The witnesses' register](../witnesses.md) replaced these rules. See `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_the_witnesses_have_seen`.
