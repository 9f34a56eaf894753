# One wrong date filed receipts under yesterday

Case: `audits/wrong-date-hides-receipts`. The independent test of 0.7.0's audits found it.

**How it showed.** At 00:20, with one replica down and another a day slow, receipts were filed under yesterday. Today's audit passed without an Unproved one, and a disowning from today failed nothing.

**Cause.** A clock within an hour of midnight bore out both days, however far off the other clock was.

**Fix.** Two clocks agree only if they show the same day, or are within two minutes of each other. Across midnight the later day is taken, which no disowning misses.

**Test.** `a_date_needs_a_majority_of_the_voters_and_midnight_stops_nothing`.

**Cost.** With one replica of three down, and the other two more than two minutes apart, a shard saves nothing while midnight lies between them.
