# A second restore counted on from below the first

Cases: `restore/second-restore-counts-lower`, with and without `--directory`. The independent test of 0.5.0's restores found it.

**How it showed.** With an older operator's folder and a slow date, an old disk beat the restored shard, and nobody could send under a restored directory.

**Cause.** The start came from her clock and her folder alone, and the higher term won.

**Fix.** Terms decide nothing between [histories](bug-unused-restore-rolls-back-shard.md). The start is also above every term, entry and directory position that a running replica reports, and the clock is the middle one of
theirs and hers. If none answers, a date before the copy's own is refused, and any other is shown to her.

**Test.** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_running_nodes_have_seen`, in `cli/tests/restore/doubting.rs`, and the lower term in `a_restore_takes_effect_only_on_a_majority_whatever_its_term`.

**Cost.** A restore asks every group, not only those that it restores.

**Left.** With no replica running, an old folder, and a date between the backup and the earlier restore, the directory's numbers can still be too low. Nodes then refuse it, and a restore under the right date mends that.
