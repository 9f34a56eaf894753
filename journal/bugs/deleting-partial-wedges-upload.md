# A slow delete of `partial/ID` failed every later attempt

Case: `transfer/deleting-partial-wedges-upload`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as `its disk failed`, or as two minutes with no progress, each time.

**Cause.** A manifest was taken as proof that the upload's other files were there.

**Fix.** Each offer looks at all three, and begins anew unless they are sound. A part that goes missing at any step makes the sender offer again.

**Tests.** `an_upload_that_has_lost_any_of_its_parts_starts_again`.

**Cost.** None.
