# `status` stopped a bureau whose disk hung

Case: `members/status-stops-bureau-on-hung-disk`.

**Found by** the independent test of groups' members and their disks.

**It showed** with the endpoint's `data` on a mount that hung. It went on saving until the operator had run `status` twice, and then nobody could send.

**Cause.** Each checkup listed the folder of the shards' marks on an async thread, and so took one of the few for good. Two more waits for that disk held no thread, but had no end:
a new shard's marks were read before the endpoint attested to it, so its audits would wait, and the endpoint bore no further witness until the synced file was written.

**Fix.** The folder is read once, at the start. Everything is then answered from memory, and tasks of their own do the writing.

**Test.** `marks_are_known_while_the_disk_hangs_and_are_stored_once_it_returns`.

**Cost.** None.

**Elsewhere.** The endpoint's and the replicas' other file calls were read through. They are made at the start or on threads that may block.
But a replica holds its machine's lock while it applies a command, so a read that hangs there would stop its async threads too. It would then be as silent as a dead one. That was not tried.
