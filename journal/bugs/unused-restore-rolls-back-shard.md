# One restored disk replaced its group's history

Cases: `operator/unused-restore-rolls-back-shard`, `restore/unused-restore-rolls-back-directory`. The independent tests of 0.5.0's operator's tools and of its restores found it.

**How it showed.** A restore was run and never used. Later one host was set up from the operator's folder, and four sound replicas gave up their log for its old backup.

**Cause.** A restore made its disks win by a leap of the term, and Raft needs nobody's agreement for a higher term.

**Fix.** Each restore founds a history, which the manifest names (`infra/replica/src/history.rs`). Raft's calls and repairs work only within one. A starting replica joins the history of a leader that
commits without it, or the one that most voters report in a survey. A disk of another history is set aside, not deleted. A running replica that finds most of its group elsewhere stops Raft and recovers again.
An older disk's history is read from its term, so an unused restore of 0.5.0 is harmless too.

**Test.** `a_restore_takes_effect_only_on_a_majority_whatever_its_term` and `one_disk_among_empty_ones_is_no_group`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** The manifest has format 2, and the calls between replicas have new names. A group with a majority of empty disks waits for a restore, where it used to go on from whatever one disk held.
Data that is set aside takes room until the operator deletes it.

**Passed over.** Telling histories apart by the distance between terms needs no new format, but two restores from copies of one folder can start at the same term.
