# A slow date at a bureau that she had not met hid a pause

**Found by** the argument for [the rule of four guesses](unmet-bureau-takes-fast-lead.md), which listed it as trust.

**How it showed.** She confirms, and her machine stands still for eight hours. She then sends to a bureau that she has not heard since its machine started, and whose date is eight hours slow. That was Proved from a disc that had not grown.
So was a pause that followed a confirmation at which her date and the last bureau's were both fast.

**Cause.** Two endpoints had no clock in common but the date.

**Fix.** They now have the raw clocks of the directory's replicas, and the rule trusts no date. Hers and a bureau's can only add to the age.
The settings, and all that was reckoned from them, are gone.

**Tests.** `a_slow_date_at_a_bureau_that_she_has_not_met_hides_no_stop` and `a_stop_of_both_ends_between_two_commands_ages_her_position`, in the client's `clocks.rs`.
The seeded `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do` now excuses no date, and also pauses and restarts bureaus and replicas.
It replaces the tests of single wrong dates at bureaus. On real processes, with the directory's clocks moved on by eight hours, the send was Proved before the fix, and is refused after it.

**Cost.**

- Each endpoint calls each replica ten times a second, for this and [the check of its own clock](both-ends-stop.md), and opens no circuit until one has answered. A welcome is up to 101 bytes longer.
- A position that is not fixed expires when the machines of all the replicas have restarted, and that of the bureau that she heard last, or she turns to another.
- One that an earlier release confirmed has no floors, and must be confirmed again.
- The replicas' clocks are carried along a circuit by its endpoint's, so each day that it has been open adds 35 s to her position's age.
- Its first form had three bugs: [floors](directory-pause-hides-hers.md), [leads](stale-leads-hide-pause.md) and [old circuits](reboot-then-failover.md).

| Passed over | Why |
|---|---|
| Proving only at an endpoint whose own clock she heard before she confirmed | Each change of instance, and each reboot of one, would cost a confirmation. |
| A date that the directory's majority bears out | It still trusts a date, and a small network's machines often have one time server. |
| Leaving bureaus' dates out altogether | Built first. `sender/date-ahead-hides-stop` came back: when every clock has stopped, a date that was set right still shows it. |
| Naming a clock by its process | Every upgrade would end every position. |
| Expiring a position whose age by her date is far more than the network's clocks show | It only turned a larger disc into an expiry, with the same cure. |
