# A bookmark went unheard once its segment was archived

Case: `back/archive-silences-bookmark`. The independent test of [the bookmarks](hosts-rolled-back-audit-passes.md) found it.

**How it showed.** A shard went back with three witnesses. The bureau and the fourth witness returned after that day's segment was dropped, and the audit passed.

**Cause.** Of a dropped segment only whole tiles were compared, and a head among dropped hashes passed unseen.

**Fix.** Such a head is compared with the archive. An endpoint keeps its bookmark until that has worked, and no opening waits for it. A witness's head still passes in a round, and the replica keeps it in memory until then. Audits of its days check both.

**Test.** `a_bookmark_that_forks_within_a_dropped_tile_is_heard`, in `cli/tests/log/archiving.rs`.

**Cost.** A read of the archive when a node returns after a drop. A witness's word is lost if the replicas restart before the archive has answered.
