# A dated audit missed a later receipt of its session

Found by the independent test of 0.5.0's audits. Cases: `audit/dated-audit-not-whole`.

**How it showed.** An audit of one day passed on a Proved receipt that was withdrawn the next day.

**Cause.** Only sessions with a gap or no closing count were read beyond the dates.

**Fix.** Every session that the dates touch is read beyond them.

**Test.** `a_session_that_passes_midnight_is_audited_whole_from_either_day` in `cli/tests/log/auditing.rs`.

**Cost.** A dated audit always looks in the indexes of the other days. That was not measured on a large log.
