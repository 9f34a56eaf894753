# A restore after a fork gave back a spent invitation

Cases: `vstore/fork-revives-spent-invitation` and `vstore/fork-unlists-replaced-replica`. The independent check of [the first mend](found-backup-undoes-later-orders.md) found them.

**How it showed.** A backup turned up in which a reporter had joined and been revoked. After its restore she joined again. A replica that a lost order had added stayed unlisted, and was not named.

**Cause.** Only keys that an order had changed or removed were weighed. A joining is no order, and an addition left no note.

**Fix.** An invitation that either side has spent is dropped. Each member whom only the copy has is named, and a replica among them is listed unless the folder saw it go.

**Test.** `an_invitation_that_either_side_of_a_fork_has_spent_stays_spent` and `a_replica_that_a_lost_order_added_is_listed_again_unless_she_has_removed_it`.

**Cost.** A reporter who joined only on the lost side needs a new invitation.
