# A shard that is empty at the upgrade holds up audits of all past days

Case: `v4/upgrade-with-empty-shard-bars-archive`. The independent test of the fixes to replicas and audits found it. It is open.

**How it shows.** 0.5.0 added a shard that has no receipt yet, and a bureau's instance is down at the upgrade. Audits of every past day wait until that instance is back or revoked.

**Cause.** [An upgraded shard's doubt begins at its last receipt](upgrade-with-dead-bureau-bars-archive.md), and this one has none.

**Passed over.** Beginning at the day of the upgrade. An empty, undated disk is also what a shard has that went back to when it was made, and audits of the days that it lost would then pass.

**Test.** The former test "a shard that is upgraded empty has a day before which audits wait for no endpoint", in `nodes/log/src/machine/tests.rs`.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. That test went with the day that it asked for.
