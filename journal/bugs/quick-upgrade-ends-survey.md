# A quick upgrade from 0.9.0 ended a sound survey

**Found by** the independent test of the rule that most replicas must vouch.

**It showed** when the replicas were upgraded 2 s apart and the anchors 1 s apart. An anchor logged that too few machines could vouch for its clocks, and `status` reported `place_unconfirmed`. It happened in 2 of 15 runs, and in 8 of 8 that ran at once on a busy machine. No false proof was seen.

**Cause.** An anchor of 0.9.0 reads the replicas' processes every 15 s, and each reading replaces the last. One that was upgraded before its next turn had read only processes that had ended.
It then needed another anchor that had read both those and the new ones. But anchors that started together take their turns together, so the others had read only the old or only the new.
The first anchor of a careful upgrade could fail too, by waiting in vain for the others. That repeated in 4 of 4 runs that aimed at it.

A second cause showed on overloaded cores, once the first was mended. 0.9.0 dates a question from its first try. If the directory was away for over 5 s at an anchor's turn, the readings were too wide to vouch, and stayed in its file for 15 minutes.
With the directory stopped for 22 or 25 s, every survey ended, in 2 of 2 runs.

**Fix.** The old process follows the directory until it is stopped, with about a call a second. A new replica notes those calls in its first 20 s, and tells the new process the time of the last.
That stands for the reading that 0.9.0 would have taken, if the new process began within 10 s of it and the replica's uptime does not accuse. Every new program marks its calls, so a sleeper cannot vouch for itself.
That [opened a false proof](sleeper-keeps-survey-through-upgrade.md), so a call now counts only on a machine with a counter. On others this cause is still open: `known_issue_a_quick_upgrade_keeps_a_survey_with_no_counter`.
And a reading of 0.9.0 now counts as 2 s wide at most. The bound on a sleep rests on its other end, so that hides none.

| Option | Why not |
|---|---|
| Keep the survey unless an uptime accuses, as 0.9.0 did | An anchor that sleeps through the upgrade would keep it. |
| Keep it if the directory still lists the old process | A directory that was down has dropped nobody. |
| The date of the old file | A date never keeps a survey. |
| Have `status` fail for 15 s after each replica's start | It helps only those who wait for it. |
| Withhold the new uptimes, so that all anchors keep the old readings | All would then have to be upgraded together, and 0.9.0 would check nothing meanwhile. |

**Tests.** `a_quick_upgrade_keeps_the_survey_of_an_anchor_that_followed_a_new_replica_until_just_before`, `an_upgrade_for_which_the_directory_was_down_a_while_ends_only_a_sleepers_survey` and `each_release_reads_the_others_call_and_only_the_earlier_ones_is_noted_while_the_replica_is_new`.

**Cost.** Two bytes in each call that follows the directory. A sleep of under 10 s, between an anchor's two processes at this one upgrade, is missed.
An anchor that is stopped before it has called a new replica, or stays down for longer, still needs the other anchors' word, as after a full stop.
