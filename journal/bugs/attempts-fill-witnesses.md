# Nothing limited a reporter's attempts at items

The manual of 0.7.0 admitted it.

**How it showed.** It was never seen. Each attempt takes 34 bytes at every witness for good, and each is a synced write there.

**Cause.** An opening that named an item cost her no more than any other.

**Fix.** A shard's leader takes 10,000 from her at once, and then one every 10 s. It tells her client that it is busy, so a further one waits. That is 0.3 MB a day for each shard.

**Test.** `a_flood_of_attempts_slows_only_its_own_reporter`, in `nodes/log/src/intake/pacing.rs`.

**Cost.** A reporter with over 10,000 items to send at once waits. A new leader starts her count afresh.
