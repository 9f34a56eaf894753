# A shard that is empty at the upgrade holds up audits of all past days

Case: `v4/upgrade-with-empty-shard-bars-archive`. The independent test of the fixes to replicas and audits found it. It is open.

**How it shows.** 0.5.0 added a shard that has no receipt yet, and a bureau's instance is down at the upgrade. Audits of every past day wait until that instance is back or revoked.

**Cause.** [An upgraded shard's doubt begins at its last receipt](upgrade-with-dead-bureau-bars-archive.md), and this one has none.

**Passed over.** Beginning at the day of the upgrade. An empty, undated disk is also what a shard has that went back to when it was made, and audits of the days that it lost would then pass.

**Test.** `known_issue_a_shard_that_is_upgraded_empty_has_a_day_before_which_audits_wait_for_no_endpoint`, in `nodes/log/src/machine/tests.rs`.
