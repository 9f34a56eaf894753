# Delay before a steady anchor's move excused it

Case: `proof/earlier-delay-excuses-steady-move`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** after 100 s with 25 ms added to a steady bureau. It was restarted 1,800 km away, and confirmed its place.

**Cause.** A steady anchor's remembered times followed any lasting rise, and its next start was checked against them.

**Fix.** Remembered times only fall. A steady anchor still keeps its place for as long as it runs, but learns nothing while its witnesses do not vouch for it.

Keeping the risen times beside the old, and taking a start that matches them closely on both sides, would pass this case. But whoever delayed it before can pad each way afterwards to just those times.
It then measures what an honest restart on longer routes would, so no rule can admit the one and refuse the other.

**Tests.** `a_steady_anchor_outlasts_longer_routes_while_it_runs_but_they_leave_no_room_for_a_move`. It replaces a test that asked for the restart on risen times.

**Cost.** A steady anchor whose routes have grown for good needs a `resurvey` after its next reboot. [A restart of the process needs none](steady-restart-on-new-routes.md).
