# A relay's month followed its machine's date alone

**Found by** the review of the earlier fixes to the monthly cap.

**It showed** in two ways. A date that fell back to just after the relay's last run in the month before gave it a second cap. A start under a date in the next month made it rest for all of that month.

**Cause.** The relay guessed from the order of its dates which were wrong. Each of those two histories has a twin that wants the opposite.

**Fix.** Each replica gives its date with a ticket. The relay takes a date only from two clocks that agree within a day, its own among them or not, and reckons on by its time since boot.
With no such date it stays in the month that it has, and those bytes also count in the month that it then learns of. The old rules stay, for two clocks that are wrong alike.

**Tests.** `the_cap_holds_when_the_date_falls_back_to_just_after_the_relay_was_switched_off` and the four after it, and on real processes `a_leap_of_a_relays_date_begins_no_new_month`.

**Cost.** A capped relay asks each replica at its start, and hourly while its own date is wrong. One that starts spent needs the directory to begin a new month.
With a directory of one replica, the month waits until both dates are right. Under 0.7.0's directory the relay goes by its own date.
