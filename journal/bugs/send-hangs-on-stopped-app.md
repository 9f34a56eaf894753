# `send` waited without end for a paused app

Case: `clients/send-hangs-on-stopped-app`. The independent test of 0.7.0's clients found it.

**How it showed.** It printed nothing for 90 s.

**Cause.** A loan had a deadline only after Ctrl-C.

**Fix.** The app shows life every 5 s, and the command gives up after 20 s of silence.

**Test.** `a_command_waits_for_its_app_only_while_that_shows_life`, in `apps/client/src/app/loan/borrow.rs`.

**Cost.** None.
