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

## Again in 0.7.0

Case: `regressions/hosts-rolled-back-audit-passes`. The independent test of 0.7.0 for regressions found it. It showed just as above.

**Cause.** c107d497 deleted the endpoints' marks, since witnesses were to replace them. But `init` may put three of four witnesses on the replicas' hosts. The fourth still held the lost head, and the leader overwrote that as a fork that was never witnessed.

**Fix.** Whoever has seen a head that the shard lacks has it record those days as lost.
- An endpoint gets a bookmark with the answer to each opening, and writes it before it says "saved". It shows it with each opening and every 3 s. A replica asks every endpoint before it tells an audit of its losses.
- A leader overwrites a witness's fork only once its machine has recorded that. After a start, its first round waits a second for every witness. This closes the directory too.
- `status` fails until the shard is restored, which replays the operator's holds and begins a new origin.

**Tests.** `the_bureau_is_heard_when_a_shard_goes_back_with_every_witness` and the two after it, in `cli/tests/restore/losing.rs`, and `the_fourth_witness_closes_a_directory_that_went_back_with_three_before_it_serves_anyone`, in `closing.rs`.

**Cost.** A synced write at the endpoint for each batch of openings, and a call every 3 s to each shard that it has used. While a listed endpoint is down, an audit takes 5 s longer. With a witness down, a group that restarts whole takes a second longer.
Openings use a new call, so the log is upgraded before the endpoints. A shard's state has a new format.

**Left.** If every endpoint and witness that saw more is down, the audit passes until one is back. [That entry](../limits-of-the-witnesses.md) has the argument.
