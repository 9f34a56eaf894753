# A restore hid the alerts that a stopped desk had missed

Case: `core/restore-drops-missed-alerts`. A later record of 0.7.0 under faults found it.

**How it showed.** A desk that started after a shard's restore raised no alert of an earlier day. A shard that was added meanwhile did the same.

**Cause.** With no place in that epoch, the desk began at the shard's present day.

**Fix.** The desk keeps the log's own date of its last whole reading, and begins there.

**Test.** `a_desk_raises_what_it_missed_days_ago_in_a_shard_where_it_has_no_place`.

**Cost.** The call has changed. A shift of that day which was merged into another's alert raises its own.
