# Restarts stopped all dropping, and a lost segment all pruning

No case. The manual had stated both as limits.

**How it showed.** If no replica ran for `settle_s`, nothing was dropped. A segment that was sound in no store stopped every prune while a hold's dates covered its day.

**Cause.** The copies' ages were kept only in memory. A prune had to read that segment to learn which sessions the hold follows.

**Fix.** A replica keeps the ages in `data/ages`, and counts nothing for the time that it was down. A prune takes a lost segment to have had every session of that hold, and so keeps the hold's stories on all days, in every shard.

**Test.** `a_copy_settles_although_no_replica_runs_for_a_whole_wait` and `a_lost_segment_of_a_holds_dates_keeps_only_that_holds_stories_from_being_pruned`, in `nodes/log/src/machine/tests/archiving.rs`, and `a_held_segment_that_one_shard_cannot_read_keeps_only_its_story_in_another`.

**Cost.** A small file is written every 2 s while a copy settles.
