# One wrong date made audits forget a silent endpoint

Case: `replicas/one-wrong-date-hides-silent-bureau`. The independent tests of 0.9.0 found it.

**How it showed.** The directory's leader was three days slow when a lost endpoint was revoked. A never-twice item of that day was then certified.

**Cause.** The leader dated the endpoint's last day by its own clock, in notes that nothing changes.

**Fix.** The day is written only once a majority of the replicas' clocks agree within ten minutes. Until then the endpoint counts as serving still. The call that they answer is the one that dates disownings, so replicas of 0.9.0 answer it too.

**Test.** `an_audit_names_a_lost_bureau_that_was_revoked_while_the_leaders_date_was_slow` and `one_wrong_clock_of_three_dates_nothing_whether_it_is_slow_or_fast`.

**Cost.** While no majority of clocks agrees, new never-twice items stay NOT KNOWN. A day that 0.9.0 has written stays.
