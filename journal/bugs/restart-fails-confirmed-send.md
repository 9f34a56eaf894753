# A restart failed the audit of a `send` that had exited 0

**Found by** reading how the app lent its sessions.

**It showed** as a session with no closing count, for good, if her machine restarted within 10 s.

**Cause.** The app kept the session open for her next command. [No count of an open session can be kept on a disk](../counts-that-outlive-a-kill.md).

**Fix.** The app lends only her key. Every command has its own session, whose count is in the log or her home before it exits. Audits still wait for the sessions that an app of 0.7.0 lends.

**Tests.** `a_send_that_exited_0_beside_the_app_has_its_count_after_her_machine_restarts`. `an_audit_waits_for_the_count_of_a_lent_session_although_others_keep_beginning` replaces two tests that needed a lending app.

**Cost.** A repeated `send` beside the app takes three round trips in place of two. An audit that reads while it runs finds its session open, as it always did with no app.
