# A read that hung froze a whole replica

**Found by** reading `history.rs`, and by the independent test of the core, which showed it for the log too. Case: `hung-read-freezes-replica`, also with `--log`.

**It showed** on real processes, with a pipe in the place of the leader's `heads-1`. At the next snapshot the replica stopped answering anything, and `status` called it down, not naming its disk.
It did not keep the lead: its heartbeats stopped too, another led at the first look after 4 s, and sends went on. Its metrics went on saying that it led and could read.

**Cause.** Applying a snapshot read the last row from the disk, under the lock on the state. Every thread that serves calls came to wait for that lock.

**Fix.** The one fact that it needed from that row is read when the state is opened, and then kept in memory. No other command of the directory reads the disk.
The log's must. So once any command has waited a second for the disk, whoever asks for the state is refused instead of waiting, and a leader hands over.
The scrubber had the same fault: it read the manifest unwatched, under the lock that saves need. It now reads it first, and watched.

**Tests.** `a_snapshot_is_published_without_reading_the_disk`, `nobody_waits_for_a_machine_whose_command_hangs_on_a_read`, `no_save_waits_for_a_scrub_of_the_manifest_that_hangs`.
The case's form for the directory asks that `reads` be 0, which no longer applies: no command reads, so that replica goes on leading.

**Cost.** A replica whose last row is damaged now needs another's copy to start, where it needed it for the next snapshot.
