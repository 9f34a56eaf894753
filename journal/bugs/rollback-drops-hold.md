# A shard that went back with its witnesses lost a hold unnoticed

Case: `back/rollback-drops-hold`. The independent test of [the bookmarks](hosts-rolled-back-audit-passes.md) found it.

**How it showed.** No receipt was lost, so `status` passed. A prune from an older folder then deleted held receipts.

**Cause.** Only a head's records were compared, and not its count of changes to the holds.

**Fix.** A lower count marks the shard as gone back too. Such a shard prunes nothing until it is restored.

**Test.** `the_bureau_is_heard_when_only_a_hold_is_lost`, in `cli/tests/restore/losing.rs`.

**Cost.** None.
