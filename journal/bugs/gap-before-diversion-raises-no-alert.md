# A diversion that began with a gap raised no alert

**Found by** the independent test of the mends to certificates and alerts.

**How it showed.** The bureau's link dropped everything for 1.5, 4 or 8 s, and was then 300 ms slower for 20 s. No reporter raised an alert, and all did with a gap of 0.7 s or none. Nothing false was Proved.

**Cause.** The circuit was taken for dead during the gap, and got [one look](long-diversion-raises-no-alert.md), which the gap swallowed. New circuits were too slow to be chosen, so none took over the watch.

**Fix.** While a dead circuit awaits a look and is allowed no other, it repeats it, up to four times and 2.65 s apart.
A paused node answers all the repeats at once, with times that differ. They count as one time, since three that differ would end the looks as an overload's do.

**Test.** `so_does_one_that_begins_with_a_gap`, with a cut and with a pause. `outages_are_no_shift_even_if_they_come_again_and_again` is unchanged.

**Cost.** A dead circuit sends up to four more looks, and stays open for about 41 s in place of 30.

**Left then.** A gap that outlasts the repeats: `so_does_one_that_begins_with_a_long_gap`.

**Since then.** That is mended, and its test passes.
