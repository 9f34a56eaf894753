# A paused desk could still merge the shifts that it had missed

The independent test of the fixes to proofs and certificates found it.

**How it showed.** One of eight paused desks, in 2 runs of 6, raised one alert for two diversions.

**Cause.** A reply from before the pause was handled after it, and so made the next one pass for live.

**Fix.** A reading is dated when it is asked for.

**Test.** `the_reply_after_one_that_waited_through_a_pause_is_not_live`.

**Cost.** None.
