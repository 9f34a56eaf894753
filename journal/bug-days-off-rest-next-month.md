# A relay that was off for days, and starts with next month's date, rests for that month

**Found by** the independent test of [the cap's rule for dates that fall](bug-date-a-month-behind-doubles-cap.md), which caused it. Case: `nodes/days-off-rest-next-month`.

**It shows** in `known_issue_the_month_ends_on_time_after_days_off_and_a_start_under_a_date_in_the_next`: April starts with March's count.

**Cause.** The correction lands over a day from where the date left, so it counts as a fall.

**Fix.** When the directory's date is in the relay's month too, the relay forgets the later months that it has seen, so the next starts afresh. Test: `once_the_directory_has_borne_out_its_month_the_next_starts_afresh_even_after_days_off`.

**Still open** for a relay that hears no such date: the directory is down, the network is not public, or the relay had spent its cap before its date was put right, and so sends nothing. The relay sees 10 March, 13 April, 13 March and 1 April, whether April's first date was wrong or all those after it were. In the first case it must start afresh, and in the second
that can take it over its cap. No rule on the machine's dates serves both. Going over costs the volunteer money, so the cap is kept.
