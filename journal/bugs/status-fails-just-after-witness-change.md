# `status` fails just after a change of witnesses

**Found by** the last run of the cases, in the control of `witnesses/second-replacement-strands-folder`. It showed in 3 of 6 runs, on `c5a96d20` and `a4cc25f3`.

**How it showed.** `replace-witness` exited 0. `status`, run at once, exited 1 with `witness_down`: the witness of the replacement before "has yet to join the others". That one served the new set 2.1 s after the newest did, in all six runs.

**Cause.** The command waits for the new set to be in force, and for its own new witnesses. Any other member learns of the set by itself, and `status` counts one that has not yet as down.

**Still open.** Nothing was built. The command could also wait a few seconds for each member that answers. Nothing is lost meanwhile, since a quorum serves.

**Test.** None, since it is a race.
