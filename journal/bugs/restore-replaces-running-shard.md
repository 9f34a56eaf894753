# A restore took silence for a lost shard

Case: `operator/restore-replaces-running-shard`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** After one power cut, `restore` filled the homes of a shard whose replicas all ran and had more than the backup. Copying them out lost every receipt since.

**Cause.** A log replica bound its port only once it had read the directory, and `restore` took a replica that did not answer for one that had no more.

**Fix.** A log replica that waits for the directory tells the operator what its disk holds. A shard with a silent replica is restored only if she names it, and not even then if a bureau can save to it.
A survivor whose log has a torn or damaged entry must be named too, since another may have more.

**Test.** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_running_nodes_have_seen` and `a_survivor_with_a_damaged_entry_is_taken_only_at_the_operators_word`, in `cli/tests/restore/doubting.rs`.

**Cost.** After a loss of everything, `restore DIR` needs `--group` for each group, and prints those options. Asking the bureaus takes up to 5 s.

**Left.** If she names a shard whose sound hosts are all switched off, and then overwrites their folders, nothing can object. The command tells her to keep them.
