# A date's zone in brackets was ignored

The independent test of 0.7.0's input found it.

**How it showed.** A moment with a zone in brackets stood for its local day.

**Cause.** It was read as a plain date, which allows a zone and drops it.

**Fix.** It is refused, unless it also gives its offset from UTC.

**Test.** `a_moment_stands_for_its_day_in_utc`, in `core/records/src/receipts/day.rs`.

**Cost.** None.
