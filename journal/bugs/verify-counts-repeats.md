# `verify` counted a line for each copy

Found by the independent test of 0.5.0's audits. Cases: `audit/verify-counts-repeats`, `review/18-small-things`.

**How it showed.** One receipt repeated was "1000 Proved".

**Cause.** It counted lines.

**Fix.** It counts round trips, by the same `Standing` as an audit.

**Test.** `a_round_trip_counts_once_by_its_worst_receipt_in_either_order` in `cli/tests/log/counting.rs`.

**Cost.** Its memory grows with the sessions in an export.
