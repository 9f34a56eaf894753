# A steady delay of 6 s raised no alert

**Found by** the independent test of audits and alerts.

**It showed** over UDP, under either timing. None of 10 reporters raised an alert for a delay of 6 s that lasted 30 to 40 s. Both of two did at 3 s, and at 4.5 s. The round trips were still Unproved.

**Cause.** [A look](long-diversion-raises-no-alert.md) was given up after 5 s, so the circuit passed for one that drops every packet.

**Fix.** On a circuit that is taken for dead, a look waits 30 s. No round trip that takes longer has a time at all, so such a delay is a loss.
On a circuit in use it still waits 5 s, since a lost one would hold up its probes and its window.

**Tests.** `so_does_a_steady_one_of_six_seconds`, and `so_does_one_of_up_to_half_a_minute_on_either_link`. On real processes, both of two reporters now raised an alert at 6 s.

**False alarms.** `outages_are_no_shift_even_if_they_come_again_and_again` pauses or cuts off the bureau, pauses every relay, or cuts her link, for 6, 12 or 25 s, four times with 2 s between. Its 96 outages of a reporter raised none.

**Cost.** A dead circuit stays open for 30 s in place of 5, and sends no more packets than before. The looks wait for each other, so an alert takes about three times the delay.

**Left then.** A delay of over 30 s, one that ends before its looks have come back, and any that kills a circuit over TCP, which must be reset. They are `so_does_one_of_over_half_a_minute`, `so_does_one_that_lasts_only_twice_what_it_adds` and `so_does_a_steady_one_of_six_seconds_over_tcp`.

**Since then.** Those are mended, and their tests pass.
