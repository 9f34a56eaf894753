# A wiped replica waits for those that were removed

**Found by** the independent test of [the fix that caused it](bug-two-founders-lead-alone.md). Case: `wiped-replica-awaits-removed`. It is **open**.

**It shows** when a directory has shrunk from four or five replicas to two, which keep their old `network.toml`. One is wiped, and the group has no leader until it gets the present file.

**Cause.** Voters that are no majority of all who are named wait for the rest, but for those that they saw leave. An empty disk saw none leave, and a report does not say who did.

**Fix.** None was tried. A report could carry the departed. The fix that caused it stays, since its bug lost receipts.

**Test.** `known_issue_a_wiped_replica_with_old_settings_waits_for_none_that_was_removed` is expected to fail.
