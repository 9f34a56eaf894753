# A read that hung froze a whole directory replica

**Found by** reading `history.rs`, after [a hung mount kept the lead](bug-hung-mount-keeps-the-lead.md).

**It showed** on real processes, with a pipe in the place of the leader's `heads-1`. At the next snapshot the replica stopped answering anything, and `status` called it down, not naming its disk.
It did not keep the lead: its heartbeats stopped too, another led at the first look after 4 s, and sends went on.

**Cause.** Applying a snapshot read the last row from the disk, under the lock on the state. Every thread that serves calls came to wait for that lock.

**Fix.** The one fact that it needed from that row is read when the state is opened, and then kept in memory. No other command reads the disk.

**Test.** `a_snapshot_is_published_without_reading_the_disk`.

**Cost.** A replica whose last row is damaged now needs another's copy to start, where it needed it for the next snapshot.
