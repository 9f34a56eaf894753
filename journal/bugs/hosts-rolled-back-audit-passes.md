# An audit passed after the hosts of a shard and the directory went back together

Case: `restore/hosts-rolled-back-audit-passes`. The independent test of the fixes to restores and recovery found it.

**How it showed.** Three hosts that each ran a directory replica and a log replica went back to a snapshot. All was said to be well, and a new editor's audit passed without 4 of 6 saved receipts.

**Cause.** Only the directory kept [marks of how far a shard had come](shard-on-old-disks.md), and those went back too.

**Fix.** Each endpoint fetches the mark of every shard that it uses, after a save and once a second, keeps it on its disk, and shows the last one with each call. A leader whose tree does not extend it records a loss, unless a restore or the
directory's marks have done so since. That also covers receipts that were saved while the directory was down.

**Test.** `an_audit_fails_after_a_shard_and_the_directory_both_go_back` and `an_audit_fails_after_a_loss_of_what_was_saved_without_the_directory`, in `cli/tests/restore/doubting.rs`.

**Cost.** One to four small calls a second from each endpoint to each shard that it uses, each with a confirmed read, and a small synced write on the endpoint whenever the mark changes.

**The last moment.** The mark came up to a second after "saved", and an audit did not wait for the endpoints. So each reply to a save carries a mark, which the endpoint writes before it says "saved". It keeps one
for each process that gave any, so a shard that went back cannot replace a mark that it has not been shown. Every endpoint also shows its marks to every replica once a second. A replica answers an audit of its last days only
once each listed endpoint has done so, and for its first 3 s each enrolled one. `an_audit_waits_for_the_endpoint_that_alone_knows_of_the_last_moments_receipt` shows it, and the tests above wait for no mark.

That costs a write without a sync for each batch, and one small call a second from each endpoint to each log replica. A listed endpoint that is dead, or cut off from a shard, holds up those audits once all the shard's
replicas have restarted, until it is back, dropped or revoked. Waiting for it whatever the audit's days failed `a_shard_that_goes_back_fails_the_audits_of_days_whose_marks_the_directory_lost`.

**Left.** The loss was still missed if the endpoint that knew was down and no longer listed. [That entry](dead-bureau-hides-loss.md) has the fix, and what remains.
