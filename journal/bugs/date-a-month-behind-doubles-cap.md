# A date in the month before doubled a relay's cap

Case: `nodes/date-a-month-behind-doubles-cap`.

**Found by** the independent test of the fixes to relays and shares.

**It showed** when a capped relay's date fell back into the month before and was put right. It carried its whole cap under each date.

**Cause.** Any move from one month to the next was taken for a true turn, which drops what was used meanwhile.

**Fix.** A return to a month that it has seen is a true turn only within five minutes of that month's first midnight. Any other is a leap, and what was used meanwhile counts.

**Passed over.** Counting it at midnight too would charge a month for the one before, whenever the date had once been ahead.

**Test.** `what_is_carried_under_a_date_in_the_month_before_counts_once_it_is_put_right`.

**Cost.** A relay whose date was once in the next month, and which is off when that month truly starts, counts in it what it used after the date was put right.

**Also.** A date that fell behind and ran on through its own month's end dropped that count. The relay keeps the last date that it saw in the month before. If the date comes back to that month at an earlier one, or it never saw that month,
the date has fallen, and the next midnight is no true turn: `the_cap_holds_when_a_date_that_fell_behind_runs_into_the_month_again`. So a relay that was first started with next month's date counts its first month's bytes in the second too.

**Also.** A fall into days on which the relay was off was taken for a leap ahead that was put right. But that comes back to where it left, plus the time that the relay ran meanwhile. Any return more than a day from there is a fall:
`the_cap_holds_when_the_date_falls_back_into_days_on_which_the_relay_was_off`. So a relay whose date was in the next month, and which was off for over a day around that, counts the rest of this month in the next too.

**Still open.** A fall to within that day gives the same dates as a leap that was put right, after which the month must end on time:
`the_cap_holds_when_the_date_falls_back_to_just_after_the_relay_was_switched_off`.

**Since then.** That is mended, and its test passes.
