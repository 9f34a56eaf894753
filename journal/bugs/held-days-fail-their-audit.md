# A held day failed its audit

Cases: `review/09-held-days-fail-their-audit`. The review of 0.5.0's code found it.

**How it showed.** After `hold --from D --to D` and a prune, the audit of D failed for good.

**Cause.** An audit needs the day before, every segment of its days in every shard, and the rest of its sessions. A hold kept only segments with a
held receipt.

**Fix.** `unheld` (`nodes/log/src/keeping.rs`) keeps all three for a hold with a last day. It runs once for a prune, outside the replicated machine,
where each step had read every held segment again.

**Test.** `a_dated_hold_keeps_all_that_an_audit_of_its_dates_reads`, in `nodes/log/src/machine/tests.rs`.

**Cost.** Such a hold keeps other stories' receipts of its days. It followed a session only within one shard: see
[held-session-pruned-in-other-shard.md](held-session-pruned-in-other-shard.md).

**Passed over.** Keeping every segment for a hold with no last day would end all pruning.

**With no last day.** Such a story's audit failed after any prune, since nobody could tell whose receipts had gone. But a segment is deleted only if it has nothing that is held. So the shard notes the holds under which each
was pruned (`nodes/log/src/store/spared.rs`), and a read passes over it if they took all that the read seeks. Nothing of the deleted receipts is kept. A segment that was pruned before the hold, or by 0.5.0, still fails the audit,
and rightly. Tests: `a_story_that_is_held_with_no_last_day_passes_its_audit_after_a_prune`, in `cli/tests/log/operating.rs`, and `a_read_passes_over_a_pruned_segment_only_if_all_that_it_seeks_was_held`.
