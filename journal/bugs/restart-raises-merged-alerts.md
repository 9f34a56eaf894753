# A desk that restarted raised again the shifts that it had merged

**Found by** the independent test of the clients, in the code.

**It showed** in a unit test, as a saved place in the log that lay before a merged shift. A restarted desk raises an alert for each shift after its place.

**Cause.** The desk saved its place only for a new alert, or once a minute.

**Fix.** It saves after any shift.

**Test.** `a_desk_that_restarts_reads_on_after_the_shifts_that_it_merged`.

**Cost.** At most one more write a second for each shard, during a diversion.
