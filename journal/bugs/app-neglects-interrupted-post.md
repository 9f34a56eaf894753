# The app left an interrupted post for minutes

**Found by** the independent test of 0.7.0's clients.

**It showed** as an item that waited 60 s after Ctrl-C. `post` also said "not delivered yet" of an item that it had handed over whole.

**Cause.** Passing over an item that another program held counted as all being well, so the app's waits grew to ten minutes.

**Fix.** It counts as a delay. `post` says "may have arrived" by the rule that `send-file` uses.

**Tests.** `a_post_with_no_answer_keeps_the_outbox_watchful_and_may_have_arrived`.

**Cost.** None.
