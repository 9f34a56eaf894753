# A round trip with two receipts counted twice

Found by the independent test of 0.5.0's audits. Cases: `audit/two-receipts-counted-twice`.

**How it showed.** One round trip was "1 Proved, 1 Unproved", passed a tolerance of 50%, and was exported as Proved.

**Cause.** A worse receipt was added to the counts without taking back the better.

**Fix.** `standing.rs` keeps one kind for each round trip, the worst, and the counts are worked out from that. The export and the page leave out the others. A bundle keeps both as evidence, and one that was sealed with the old count still verifies.

**Test.** `a_round_trip_counts_once_by_its_worst_receipt_in_either_order` in `cli/tests/log/counting.rs`.

The independent test of this fix found that under a stricter policy the Proved receipt was ranked worse than its withdrawal, and so counted (`audit/stricter-audit-revives-withdrawn`). The verdict ranks first. The same test shows it.
