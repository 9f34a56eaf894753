# One large reply held up `replies`

**Found by** the independent test of the clients.

**It showed** as two minutes of silence, deaf to Ctrl-C, while the app was fetching.

**Cause.** One lock covered all fetching.

**Fix.** Each reply has its own. A command waits 10 s for one that another program is fetching, says so, and shows the rest. Every 30 s, a download gives way to any shorter reply that has come; only a script checks that.

**Tests.** `a_program_that_is_fetching_one_reply_holds_up_no_other`.

**Cost.** An empty file for each reply.
