# An audit passed although a bureau that was newer than the old disks knew better

The independent check of the mends to audits found it.

**How it showed.** The directory and a shard went back with their witnesses, to disks from before a bureau was added. That bureau ran on, and audits passed without its receipts. Landmarks and planners also forgot what they had seen at each restart. And no audit said that a bureau had not been asked.

**Cause.** The directory took the word of enrolled nodes only, and only an endpoint kept its bookmark on disk.

**Fix.** A signed snapshot needs no trust, so the directory takes one from any key, and closes if it lacks it. A node shows its newest when it is refused, and whenever it gets a whole view. Anchors and planners keep that and their bookmark on disk. A log replica answers no audit in the 5 s after its first read of the directory, so that such a node is heard first. A report names each bureau of which an instance did not answer.

**Test.** `a_bureau_that_is_newer_than_the_old_disks_of_every_other_node_is_heard` and the four after it, in `cli/tests/restore/hearing.rs`.

**Cost.** Each anchor and planner syncs a small file when the anchors change, and otherwise at most every 10 s. An audit just after a log replica's start waits up to 5 s.

The shard itself heard that bureau only [after a later mend](forgotten-bureau-not-asked.md).
