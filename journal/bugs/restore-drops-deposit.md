# A restore of the directory dropped a forgotten bureau's bookmarks

The independent test of the mends to audits found it, in [an unreleased mend](forgotten-bureau-not-asked.md).

**How it showed.** A forgotten bureau left its bookmarks, and the operator stopped it. Before she confirmed the members, she restored the directory from an earlier backup. An audit then passed without 3 of 4 saved receipts.

**Cause.** Only the directory's state had the bookmarks. A closed directory refused them to the shard. A replica that started meanwhile never asked, since it first waited for a roster.

**Fix.** Log replicas may read the bookmarks of a closed directory, and do so from their start. So the shard records the loss in its own state.

**Test.** `the_loss_that_a_forgotten_bureau_showed_outlasts_a_restore_of_the_closed_directory`, in `cli/tests/restore/hearing.rs`.

**Cost.** A closed directory answers one call from each shard every 10 s.

**Left.** A restore still drops a bookmark that no shard has read: for 10 s, while the shard is down, or if the directory has forgotten that shard too. The bureau leaves it again when it next runs, so the runbook has the operator keep its home.

## Open: a revoked bureau is not heard

It was read in `take_deposit`. No audit asks or names a revoked endpoint, and the directory drops its bookmarks. If a shard goes back with its witnesses and no other endpoint saw more, audits pass, even while that bureau runs.
The test is `known_issue_the_loss_that_only_a_revoked_bureau_knows_of_fails_audits`.

No mend has been tried. The shard has signed those bookmarks, so the directory could take them. But each ordinary revocation would then leave bookmarks for good, and nobody has tested audits against such old ones after a prune or a restore.
