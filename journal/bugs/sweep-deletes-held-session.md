# The sweep deleted the last copies of a held session

Case: `access/sweep-deletes-held-session`. The independent test of 0.7.0's archive found it.

**How it showed.** A restore left a held session's segments only in the stores. A prune then deleted the one from after midnight.

**Cause.** The sweep asked only whether a hold took the segment's own day.

**Fix.** It asks `may_be_held`, as [a restore](restore-prunes-held-receipt.md) does. So does the sweep of a backup's archive.

**Test.** `the_rest_of_a_held_session_stays_in_the_stores_after_a_restore_has_lost_it`, in `nodes/log/src/machine/tests/archiving.rs`.

**Cost.** While any hold stands, a lost segment is read before it is deleted. A hold that has only dates keeps every lost segment until its release.
