# A restore from a survivor took back a disowning

Case: `operator/restore-undoes-disowning`. The independent test of 0.7.0's restores found it.

**How it showed.** A leader went down with an unconfirmed `resurvey --all` on its disk. A restore from that disk made a bureau that had since been disowned a steady endpoint again.

**Cause.** A restore applied every logged command. Any order that the folder had never seen then counted as later than all that it had seen.

**Fix.** A logged order is left out if the group went on under a later leader, and the folder has the last order of that epoch but not this one. Comparing terms and indexes alone was not enough: the register names only the last committed entry, so an entry of an earlier term below it may have been committed or dropped. Where the two sides have truly forked, [the stricter word stands](found-backup-undoes-later-orders.md).

**Test.** `an_order_that_a_later_leader_dropped_is_never_carried_out`, in `nodes/directory/src/restoring/tests.rs`.

**Cost.** None. The restore decides, and logs only commands that 0.7.0 has.
