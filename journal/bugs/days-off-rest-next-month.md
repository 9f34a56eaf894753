# A relay that was off for days, and starts with next month's date, rests for that month

**Found by** the independent test of [the cap's rule for dates that fall](date-a-month-behind-doubles-cap.md), which caused it. **It is open.** Case: `nodes/days-off-rest-next-month`.

**It showed** in the former test "the month ends on time after days off and a start under a date in the next": April starts with March's count.

**Cause.** The correction lands over a day from where the date left, so it counts as a fall.

**Why it stays.** The relay sees 10 March, 13 April, 13 March and 1 April, whether April's first date was wrong or all those after it were. In the first case it must start afresh, and in the second
that can take it over its cap. No rule on the machine's dates serves both. Going over costs the volunteer money, so the cap is kept. A date from the directory could tell them apart; that was not built.

**Tried, and undone.** The directory's replies carried its date, to break the tie. The independent tests of that gave both machines the same wrong date for some seconds, as one bad time server would.
Forgetting later months on the directory's word let the relay carry 1.8 times its cap (`shared-wrong-date-doubles-cap`). Only marking a fall on its word had it rest for the next month (`directorys-date-rests-next-month`).
So it only moved the doubt to a second machine.

**Since then.** A month is counted by a date on which two clocks agree. See `the_month_ends_on_time_after_a_start_under_a_date_in_the_next_whether_it_was_new_or_off_for_days`.
