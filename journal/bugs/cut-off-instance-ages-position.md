# An instance that is cut off makes a new position old

**Found by** the independent test of [floors with nothing added](directory-pause-hides-hers.md).

**How it showed.** Her usual instance had lost the directory 100 s before she confirmed. Her disc was 45 km, not 25 km. After hours she is refused once. The next `confirm` mends it.

**Cause.** That instance tells the replicas' last readings, which become her floors.

**Test.** The former test "a confirmation is new though the instance that answers is cut off from the directory".

**Not tried.** `confirm` could go on to another instance when a word's leads are in much doubt.

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
