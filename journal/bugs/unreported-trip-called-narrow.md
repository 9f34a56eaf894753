# A round trip with no TCP report could pass for a narrow miss

**Found by** the independent test of the mends, in reading. No release had this.

**Cause.** A late round trip kept its times without the entry's report, so that a diversion would show. But an audit takes a narrow miss's times for a bound on its path, and a resend may have gone anywhere.

**Fix.** Only a long miss keeps them. Any other is `timed_out`.

**Test.** `a_round_trip_that_no_report_covers_is_never_a_narrow_miss`.

**Cost.** None.
