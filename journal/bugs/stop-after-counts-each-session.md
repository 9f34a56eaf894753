# `--stop-after` began again with each session

Cases: `trust/outbox-goes-past-stop-after`, `twice/post-retry-forgets-stop-after` and `twice/replies-goes-past-stop-after`. The independent tests of 0.9.0 found it.

**How it showed.** Each item, each retry and each bureau got the whole count.

**Cause.** Only a session counted, and three places compared that with her limit.

**Fix.** A command has one `Allowance`. Each session begins with what is left of it, and all stop once it is reached. Sessions that run side by side can each have round trips in flight at that moment. A program that runs on begins again once all that has a limit is stopped.

**Test.** `all_the_items_of_one_command_share_her_count` and `one_sessions_round_trips_stop_each_other_whose_limit_they_reach`.
