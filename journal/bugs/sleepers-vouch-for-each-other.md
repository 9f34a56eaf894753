# Machines that slept together vouched for each other

**Found by** a tester of [the new rule for surveys](../a-vouched-stretch.md), before its release. 0.9.0 refused both routes.

**It showed** as Proved receipts under `--never US` at a bureau that had woken in Boston, while the other machines had rebooted. It had slept along with a second instance, or with one replica of three.

**Cause.** A machine that could not tell was left out of the count, so one fellow sleeper was a majority. A replica that slept along also vouched for the new clocks, through anchors that read it afterwards.
And the uptimes of the replicas' processes, which showed the sleep, were no longer used.

**Fix.** Most replicas must vouch. A new clock needs a bridge over most of the old ones, and the word of every other anchor, unless one has a tie to it. An uptime that is too long accuses.
Two replicas that slept along no longer outvote a third, unless it has outrun every anchor.

**Tests.** In `nodes/survey/src/timekeeping/`: `no_history_lets_machines_that_slept_together_keep_a_survey`, `nor_do_those_of_fellow_sleepers_…` and `an_hour_that_no_clock_counted_shows_even_if_the_replicas_restarted_in_it`.

**Cost.** If most replicas reboot together while any anchor is down or reboots too, every survey ends. [The design](../a-vouched-stretch.md#the-cost) lists the rest.
