# A running command went on proving from a place that another had disproved

Cases: `proof/running-proxy-ignores-expiry`, `client/proxy-outlives-expired-position`.

**Found by** the independent tests of 0.5.0's proofs and of its client.

**It showed** as a proxy that sent, and was Proved, for as long as it ran, after `doctor` had timed a round trip faster than light and `alibi position` exited 1.

**Cause.** An expiry went into the ledger of the command that saw it, and others read ledgers only as they started. Their poll of the position looked only for a new confirmation.

**Fix.** Whichever command sees an expiry renames `position.toml` after the cause. A client looks at that file, and at what other commands have added to their ledgers, at the start of every turn that could send payload or judge a reply. The ledger keeps the expiry too, for a home whose own folder cannot be changed.

A quicker poll would only have narrowed the window. A shared mapping needs unsafe code, and inotify has a limit for each user and misses a network's file systems.

**Tests.** `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home`, and `a_reply_that_came_before_a_new_position_was_noticed_is_not_proved_from_the_old`.

**Cost.** One `stat` for each such turn of a command, and the look at the ledgers of [the older snapshot](older-snapshot-beside-a-send.md).
