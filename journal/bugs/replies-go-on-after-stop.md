# Replies were fetched past her `--stop-after`

**Found by** the independent test of the clients.

**It showed** as Unproved round trips in five sessions in 80 s, under a limit of one.

**Cause.** A stop counted as any other trouble, so the next bureau was asked, and the app soon asked again.

**Fix.** No session follows one that has reached her limit. The app then asks only when she says so, even after a restart. An item is now marked as stopped before its session closes, so a kill in that wait does not send it again.

**Tests.** `the_app_asks_no_more_for_replies_once_a_session_has_reached_her_limit`. No test kills a command in that wait.

**Cost.** None.
