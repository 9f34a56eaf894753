# A page with an area was too big to open

Found by the independent test of 0.5.0's audits. Cases: `audit/page-too-big-to-open`.

**How it showed.** 42,000 sends gave 568 MB, which showed nothing.

**Cause.** Each circuit had its own copy of the policy.

**Fix.** Each policy is written once, and circuits name it.

**Test.** `a_page_lists_the_worst_of_too_many_and_each_area_once` in `cli/tests/log/counting.rs`.
