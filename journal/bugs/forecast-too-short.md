# `send-file`'s forecast was several times too short

**Found by** the measurements of file transfers under never-twice, on a busy machine.

**Cause.** Its slow end was the starting pace. But under never-twice alone, or with little to spare, a queue of 1 ms slows the pace, and a busy machine's own delays are that long.

**Fix.** On such a circuit the slow end is the pace's floor. It was not timed against a real upload, and resent pieces come on top.

**Test.** `the_forecast_under_never_twice_covers_the_pace_of_a_machine_that_is_always_late`, in `pace.rs`.

**Cost.** The range is wide there, even on a quiet machine.
