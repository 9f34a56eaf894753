# A store that refused was taken to have lost its copy

No case. The independent test of 0.7.0's storage read it in the code.

**How it showed.** With an error from one store and no copy in the other, a segment was recorded as lost. Also, the first error in a round of repairs made the leader forget the copies that readers had reported.

**Cause.** Every error but a timeout was read as absence. The list of reports was emptied before the repairs began.

**Fix.** A segment is lost only if each store gave bad bytes, said that it has none, or met a bad sector. Any other error is shown as that store's. A report stays until its object has been read.

**Test.** `a_store_that_gives_an_error_is_not_taken_to_have_lost_its_copy`, in `nodes/log/src/machine/tests/archiving.rs`. The forgotten reports have none.

**Cost.** None.
