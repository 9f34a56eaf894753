# A relay that was off for days, and starts with next month's date, rests for that month

**Found by** the independent test of [the cap's rule for dates that fall](bug-date-a-month-behind-doubles-cap.md), which caused it. Case: `nodes/days-off-rest-next-month`.

**It shows** in `known_issue_the_month_ends_on_time_after_days_off_and_a_start_under_a_date_in_the_next`: April starts with March's count.

**Cause.** The correction lands over a day from where the date left, so it counts as a fall.

**Open.** A fix had the relay forget the later months that it had seen, once the directory's date was in its own month. The independent test of that fix (`shared-wrong-date-doubles-cap`) put both dates back for 12 s, as one
bad time server would, and the relay carried 1.8 times its cap. It was undone, and `a_wrong_date_that_the_directory_shares_clears_no_count` fails with it.

The relay sees 10 March, 13 April, 13 March and 1 April, whether April's first date was wrong or all those after it were. In the first case it must start afresh, and in the second
that can take it over its cap. No rule on the machine's dates serves both. Going over costs the volunteer money, so the cap is kept.
