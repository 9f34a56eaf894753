# One stall of a bucket rested all refills

Case: `inbox/one-stall-stops-refills`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as an emptied store that stayed empty, with every store up.

**Cause.** Each pause was a multiple of the time that the work before it took.

**Fix.** Pauses follow from the items and bytes that were listed or read. That goes for inspections too.

**Tests.** `a_stall_does_not_lengthen_the_rest_after_a_chore`, for inspections. The pause between surveys has only the case.

**Cost.** None.
