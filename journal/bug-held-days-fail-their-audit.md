# A held day failed its audit

Cases: `review/09-held-days-fail-their-audit`. The review of 0.5.0's code found it.

**How it showed.** After `hold --from D --to D` and a prune, the audit of D failed for good.

**Cause.** An audit needs the day before, every segment of its days in every shard, and the rest of its sessions. A hold kept only segments with a
held receipt.

**Fix.** `unheld` (`nodes/log/src/keeping.rs`) keeps all three for a hold with a last day. It runs once for a prune, outside the replicated machine,
where each step had read every held segment again.

**Test.** `a_dated_hold_keeps_all_that_an_audit_of_its_dates_reads`, in `nodes/log/src/machine/tests.rs`.

**Cost.** Such a hold keeps other stories' receipts of its days. It followed a session only within one shard: see
[bug-held-session-pruned-in-other-shard.md](bug-held-session-pruned-in-other-shard.md).

**Passed over.** Keeping every segment for a hold with no last day would end all pruning.
