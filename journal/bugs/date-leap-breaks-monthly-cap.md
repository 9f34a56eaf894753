# One wrong date doubled a relay's cap, and then rested it for years

Cases: `nodes/date-leap-breaks-monthly-cap`, `review/14-month-stuck-in-the-future`.

**Found by** the independent test of 0.5.0's nodes, and the review of its code.

**It showed** when the date was ten years ahead for a moment. The count was cleared, and the month ended in ten years.

**Cause.** The month moved only forward, and forgot the count that it left.

**Fix.** It follows the date both ways, and keeps the counts of the last twelve months that it left. A month that it has seen gets its count back, and after a leap also what was used meanwhile.
An earlier month that it has not seen takes over the count in hand, which also frees a relay that 0.5.0 left in the future.

**Tests.** `a_wrong_date_neither_clears_the_count_nor_puts_off_the_months_end`, `a_month_that_an_earlier_release_left_in_the_future_ends_with_this_one`.

**Cost.** `month.toml` has two more keys. While the date is in a later month, the relay cannot tell that from a true new one.
