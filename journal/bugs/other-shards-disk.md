# A replica ran on another shard's disk

Found by the independent test of 0.6.0's core. Case: `other-shards-disk`, also with `--fresh`.

**How it showed.** A host with a replica of each of two shards came back with its two volumes swapped. Callers of one shard were sent to the other, most audits stopped with an error, and a sound shard recorded a loss for good.
One wrong replica applied its shard's entries on top of the other's receipts.

**Cause.** Nothing tied a disk to its group. Every group is founded on the same history, so the disk passed for an old one, and its members for the present ones.

**Fix.** No key is ever in two groups. So a replica does not start on a save that knows, as members or as departed, neither itself nor any replica that it is told is of its group. That needs nothing new on disk, and holds for every release's.
Setting the disk aside was considered. It is the other group's copy, and with the volumes swapped on every host both groups would need a restore.

**Test.** `another_groups_disk_is_refused_and_left_as_it_is`, which fails without the fix.

**Cost.** A disk of its own group from before any present replica joined is refused too, and must be emptied.
