# An expiry that was seen on a full disk was forgotten

Case: `sender/expiry-forgotten-on-full-home`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as a message Proved from a disproved place, once she had freed the disk.

**Cause.** An expiry was only a new entry in a ledger.

**Fix.** It is a rename of `position.toml`, which takes no room. On a read-only disk not even that works, so a client does not start unless its home and its ledgers can be written, and so sees nothing that it could not record.

Overwriting a byte in place, or appending to the file's last block, would need room on a copy-on-write file system.

**Tests.** `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home` removes the ledgers after an expiry.

**Cost.** A confirmation that lands within microseconds of an expiry may be expired with it. She confirms again.
