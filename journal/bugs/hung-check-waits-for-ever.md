# An upload waited for ever, never asked again, or gave up while it made progress

Cases: `sender/hung-check-waits-for-ever`, `transfer/inbox-host-reboot`, `transfer/restart-counts-as-no-progress`.

**Found by** the independent test of 0.5.0's sending commands, and the independent test of 0.5.0's files and proxy.

**It showed** as no end while the inbox's disk hung, and as `no progress for 120 s` after its host had rebooted or the upload had started again. After `--stop-after` it idled for 120 s.

**Cause.** Every `Checking` counted as progress, and only a new highest figure did otherwise. Nothing noticed a connection that had died in silence.

**Fix.** `Checking` says how far it has read, and progress is any figure above the last (`Headway`). A check that stands still is asked ever less often. The endpoint's connections have TCP keep-alives, and the sender takes a new connection after 45 s with no answer. A session that has stopped ends the upload at once.

**Tests.** `starting_again_makes_progress_and_a_check_that_stands_still_makes_none`, `a_connection_that_brings_no_answer_is_left_while_there_is_time_for_another`, `an_upload_ends_as_soon_as_its_session_has_stopped`. `the_kernel_probes_a_silent_connection_and_gives_it_up_within_two_minutes` reads the socket's keep-alive settings; only the case shows their effect, since it needs root to drop packets.

**Cost.** A probe every 10 s on an idle connection to a service, which is reset after 2 minutes with no answer.
