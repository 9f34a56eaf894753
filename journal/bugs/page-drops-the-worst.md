# The page dropped the worst receipts

Found by the independent test of 0.5.0's audits. Cases: `audit/page-drops-the-worst`.

**How it showed.** Past 50,000 of a kind, the worst was not listed.

**Cause.** The first 50,000 were kept, and sorted afterwards.

**Fix.** They are kept in order, and the mildest gives way.

**Test.** `a_page_lists_the_worst_of_too_many_and_each_area_once` in `cli/tests/log/counting.rs`.
