# Two spellings of one output lost the bundle

Found by the independent test of 0.5.0's audits. Cases: `audit/two-outputs-one-file`, `review/18-small-things`.

**How it showed.** `--bundle x --page ./x` exited 0 with only the page.

**Cause.** Paths were compared as typed.

**Fix.** Their folders are resolved first.

**Test.** `what_an_audit_cannot_do_is_refused_at_once_with_the_cause` in `cli/tests/log/counting.rs`.

The same test shows a lead that proved true: `--json` printed nothing when a read was refused. `a_late_round_trip_on_a_stale_lease_is_doubtful` shows the other: a late round trip whose times rest on something stale was sorted as `long`, and passed under that tolerance.
