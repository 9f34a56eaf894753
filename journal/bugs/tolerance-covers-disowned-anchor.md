# A tolerance for narrow misses passed a round trip through a disowned bureau

**Found by** the independent test of the mended program's audits. 0.7.0 has it too.

**It showed** as an audit and a `verify` that passed under `--tolerate narrow=1`, and named no disowning. On time, the same message would have failed both.

**Cause.** A disowning changed only the outcome of a Proved receipt. But the size of a miss rests on the same place and clock.

**Fix.** An Unproved receipt through a disowned anchor is doubtful, and the report names the anchor.
The first mend made a bundle that was sealed during a mistaken disowning fail for good, which the independent test of it found. A later list now lifts that fault too.

**Test.** `a_disowned_anchors_times_make_no_miss_narrow`.

**Cost.** None.
