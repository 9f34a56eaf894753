# A prune made a running audit skip held receipts

Found by the independent test of 0.5.0's audits. Cases: `audit/prune-during-audit-skips-held`.

**How it showed.** The audit found no receipts, and blamed a day that it had not asked about.

**Cause.** The tree that it had fixed ended in a tile that was then pruned, so no page could be proved. The log took that for a pruning of the segment being read, and moved the reader past everything.

**Fix.** The log refuses such a read, and the audit begins again on a later tree, up to three times.

**Test.** `a_prune_of_the_trees_end_never_makes_a_reader_skip_what_is_kept` in `nodes/log/src/machine/tests.rs`. Only the case shows the audit beginning again.
