# An audit passed after the hosts of a shard and the directory went back together

Case: `restore/hosts-rolled-back-audit-passes`. The independent test of the fixes to restores and recovery found it.

**How it showed.** Three hosts that each ran a directory replica and a log replica went back to a snapshot. All was said to be well, and a new editor's audit passed without 4 of 6 saved receipts.

**Cause.** Only the directory kept [marks of how far a shard had come](bug-shard-on-old-disks.md), and those went back too.

**Fix.** Each endpoint fetches the mark of every shard that it uses, after a save and once a second, keeps it on its disk, and shows the last one with each call. A leader whose tree does not extend it records a loss, unless a restore or the
directory's marks have done so since. That also covers receipts that were saved while the directory was down.

**Test.** `an_audit_fails_after_a_shard_and_the_directory_both_go_back` and `an_audit_fails_after_a_loss_of_what_was_saved_without_the_directory`, in `cli/tests/restore/doubting.rs`.

**Cost.** One to four small calls a second from each endpoint to each shard that it uses, each with a confirmed read, and a small synced write on the endpoint whenever the mark changes.

**Left.** The loss is missed if every endpoint's disk went back too. The nodes are then in just the state that they had before the receipts were sent, so none of them can tell.
An audit in the moment before an endpoint reaches the shard passes, and so does one after a loss of only the last moment's receipts.
`known_issue_an_audit_fails_after_a_shard_the_directory_and_every_endpoint_go_back` is expected to fail, and shows the first.
