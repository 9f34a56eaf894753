# One reader stalled all audits

Found by the independent test of 0.5.0's audits. Cases: `audit/one-reader-stalls-all-audits`.

**How it showed.** Reads with 20,000 labels kept every replica busy for minutes, even after their reader was revoked.

**Cause.** Each label was normalised again for each session, a read had no limit on labels, and one reader could take all four turns.

**Fix.** A `Matcher` normalises the labels once. A read may name 1,000 besides those that its reader was given. A reader has two reads under way on a replica, and her others wait behind them.

**Test.** `what_an_audit_cannot_do_is_refused_at_once_with_the_cause` in `cli/tests/log/counting.rs`. The share of two: `a_reader_whose_reads_hang_leaves_turns_for_others_and_is_sent_on` in `cli/tests/log/sharing.rs`.

A page that is being worked out still runs to its end when its caller goes.
