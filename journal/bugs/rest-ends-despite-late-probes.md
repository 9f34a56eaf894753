# A rest ended although its probes were not in time in a row

**Found by** a tester of the core.

**It showed** when every fourth packet of an upload took a far detour. The circuit rested, and soon carried pieces into the same detour again.

**Cause.** A probe that was overdue or lost was dropped, and the prover was never told. So the longer the detour, the less it counted.

**Fix.** Probes are judged in the order in which they left, and one with no timings breaks the row.

**Tests.** `a_probe_that_is_overdue_or_lost_breaks_the_row_that_ends_a_rest`.

**Cost.** Rests last longer on a lossy link.
