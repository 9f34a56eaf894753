# A pause of the directory's machine hid one of hers

**Found by** the independent test of [the rule with no dates](slow-date-hides-pause.md). No release had it.

**How it showed.** The directory's only machine was paused for 100 s. She then confirmed, was paused as long, and sent to a steady bureau that she had not met. That was Proved from a disc that had not grown. So it was when both were paused together.

**Cause.** A floor was a clock's last reading plus the time that her machine had run since, though that clock may have stood meanwhile. The model's test excused any clock that had stopped since she heard it. And an unmet bureau's date, which would have shown both, no longer counted.

**Fix.** Nothing is added to a floor, by her or by the endpoint, and `confirm` asks for a new word unless the last is under 2 s old. Every bureau's date adds to the age again, from the lesser of two guesses.

**Tests.** `a_stop_of_the_directory_before_she_confirms_hides_none_of_hers_whether_or_not_a_bureau_answers` and `a_right_date_shows_a_stop_of_every_clock_at_any_bureau`.
The seeded `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do` now pauses machines alone too, and excuses only stops since the confirmation.

**Cost.** Nearly every `confirm` of a position that is not fixed builds a circuit. If no bureau answers, it takes 3 s, and her position is as old as her last circuit. A bureau whose date is fast refuses her once.
