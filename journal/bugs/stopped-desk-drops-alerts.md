# A stopped desk raised only the first of a reporter's diversions

Case: `newsroom/stopped-desk-drops-alerts`. The independent test of 0.7.0's newsroom found it.

**How it showed.** Of two diversions over a minute apart, a desk that had been stopped raised one.

**Cause.** A reply of the log held only each reporter's first shift, and dropped all past a thousand. The desk also merged shifts by when it had learned of them.

**Fix.** A reply has every shift, and ends before one that does not fit. Its encoding is the same. The desk merges only shifts that it saw as they came, and a desk that was paused or asleep did not.

**Test.** `a_desk_raises_each_of_one_reporters_diversions_that_it_missed`.

**Cost.** One missed diversion may raise an alert for each circuit that it touched. Merging by the shifts' sequence numbers was passed over: a circuit that was idle has a range that overlaps shifts of an hour before.
