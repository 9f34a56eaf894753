# An HTTP proxy's interim answer was taken for a refusal

**Found by** the independent tests of 0.9.0, by reading.

**How it showed.** Only in the test below. HTTP lets a proxy send any number of 1xx answers before its final one.

**Cause.** The first whole answer was taken for the last.

**Fix.** Interim answers are dropped as they are read. It costs nothing.

**Test.** `interim_answers_are_passed_over_wherever_the_bytes_are_cut`.
