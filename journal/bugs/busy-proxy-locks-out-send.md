# Beside a busy proxy, no confirmation let her send to another bureau

Found by the independent test of the rule that dates a confirmation. No release had it. Case: `sender/busy-proxy-locks-out-send`.

**How it showed.** Her date was two hours slow. Every send to a second bureau asked for a `confirm`, however often she gave one.

**Cause.** Each program keeps its own list of the dates that it has heard, and the file that was written last won. That was always the proxy's.

**Fix.** The lists of all a home's programs are united, by one rule for a look and for a start.

**Test.** `the_program_that_writes_last_hides_no_date_that_another_heard`, which failed first.

**Cost.** None.
