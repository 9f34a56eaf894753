# An audit passed on a replaced directory for some seconds after the shards had the new file

**Found by** CI, where `an_audit_refuses_the_shards_of_a_directory_that_was_replaced_and_came_back` failed now and then.

**It showed** as a pass on the old directory's list of shards, although every log replica had been handed the new `network.toml`.

**Cause.** A node looks at its file every 3 s, and then asks old and new replicas alike until it has heard which are further. Meanwhile a shard confirmed the reader's list by the old directory.
Also, a replica that had seen the new directory still took the old one's word on a reader whenever that agreed with its own view, which could be of any age.

**Fix.** Before a replica lists the shards for a reader, it reads its file. If that is not the one it started with, it makes a confirmed read through that file's replicas alone (`Follower::heed_file`).
A directory that is a whole restore behind a node's view vouches for no reader.

**Tests.** `an_audit_refuses_a_replaced_directory_as_soon_as_the_shards_have_been_handed_the_new_file` and
`a_replaced_directory_vouches_for_no_reader_to_a_node_that_has_seen_the_present_one`, in `cli/tests/restore/replaced.rs`.

**Cost.** A read of one small file for each shard of each audit. Once a file was handed out, one more read of the directory, or 5 s if none of its replicas answers.

**Passed over.** Refusing while the file's replicas are silent: an outdated file that is handed out by mistake would stop all audits.
