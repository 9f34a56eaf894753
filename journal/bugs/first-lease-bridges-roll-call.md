# During a roll call, a first lease rested on a read from before she asked

**Found by** a reading of [the roll call](old-disks-believed-until-told.md).

**It showed** as a first lease on the last read from before the directory's restart, up to 20 s old. Her own clock cannot date such a read, and it does not show that she has used no newer snapshot.

**Cause.** `refresh` took that read for a new one, to spare reporters the wait.

**Fix.** It returns only once a read that counts for a lease has begun since the call.

**Test.** `no_first_lease_rests_on_most_replicas_that_restarted_until_most_anchors_have_spoken`. `an_anchor_that_missed_what_old_disks_lack_returns_with_the_restore` sent on such a lease, and now lets the roll call end before it cuts the landmark off.

**Cost.** A client that starts during a roll call waits for its end, which takes about a second.
