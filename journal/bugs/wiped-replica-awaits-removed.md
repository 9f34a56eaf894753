# A wiped replica waits for those that were removed

**Found by** the independent test of [the fix that caused it](two-founders-lead-alone.md). Case: `wiped-replica-awaits-removed`.

**It showed** when a directory had shrunk from four or five replicas to two, which kept their old `network.toml`. One was wiped, and the group had no leader until it got the present file.

**Cause.** Voters that are no majority of all who are named wait for the rest, but for those that they saw leave. An empty disk saw none leave, and a report did not say who did.

**Fix.** A report names those whose removal its replica has applied, and nobody waits for them.

**Cost.** 32 bytes in each report for each replica that has left.

**Left.** 0.5.0 recorded no removals, which is [another bug](upgrade-awaits-removed.md).

**Test.** `a_wiped_replica_with_old_settings_waits_for_none_that_was_removed`, in `infra/replica/tests/faults/histories.rs`. It replaces a unit test that was expected to fail, which passed no report.
