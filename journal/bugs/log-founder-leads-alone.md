# A shard's founder led alone beside a directory that had been called back

Case: `u2/log-founder-leads-alone`, also with `--all-return`. The independent test of the fixes to replicas and audits found it.

**How it showed.** A network grew from one host to three. After a power cut the first host started first, on its disk from before. Its log replica led alone, even once the directory was sound again, and receipts that it called saved
were gone when the others started. With nothing sent, it took the bureau's mark for proof of a loss. Its own marks then carried that loss to the sound shard, whose audits failed for good.

**Cause.** [A lone disk waits for those that the roster names](grown-group-splits.md), but it read the roster once, from the old directory beside it.

**Fix.** A mark names the voters of the shard that gave it, and each save names those of the endpoint's marks. A replica that is alone, and is shown a voter that it has neither known nor removed, stops before it compares or saves
(`infra/replica/src/seats.rs`). Marks from before a restore do not count. So whatever knows of a receipt of the grown shard also knows that it grew, in the same bytes, and there is no race between the two.
The replica only waits for those named. It believes them once one shows a ticket, or the roster has them.

**Test.** `a_shards_founder_that_follows_an_old_directory_is_stopped_by_the_bureaus_mark`, in `cli/tests/restore/grown.rs`.

**Cost.** About 40 bytes for each voter, in each mark and each batch. An endpoint that lies can stop a shard of one replica until that restarts without it, as the former test "a bureau that names a made up replica stops no shard" showed.

**Passed over.** Stopping at each new replica in the roster would stop a sound lone shard from `add-replica` until the new one runs. A bureau that restarted in the same power cut has the old roster too, so its roster is no guide.
Taking an endpoint's word for members would let it hand the shard, and every receipt, to keys of its choosing.

**Left.** If the directory's founder leads alone too, and a bureau has no mark from since the growth, nothing within reach knows. What the founder saves for that bureau is set aside later, and the day's audit fails.
That is the open case of [the directory's founder](grown-group-splits.md).
Its test, now gone, was "a shards founder beside an old directory saves nothing for a bureau with no mark".

## Several founders

Case: `two-log-founders-save-and-lose`, also with `--seven` and `--quiet`. The independent test of the fix for [two founders](two-founders-lead-alone.md) found it.

**How it showed.** Two founders of five led on their first disks, and called receipts saved that were then set aside, although the bureau's mark named all five.

**Cause.** Only a replica that was the one voter heeded a mark.

**Fix.** The rule for an outgrown disk: a mark counts if the replica's voters are no majority of its, and it names one that the replica never knew. A leader or a recovering replica then stops, and a follower only refuses the mark.
One that has stopped waits for all those strangers, and rejoins through no leader that knows nothing of them. Otherwise three founders would each stop once, and let each other back in.

**Why no sound shard stops.** A mark names committed voters. Within one history a rightful leader has that entry, so each is in its log, a member, or on record as having left, however old or new the mark.
A follower that lags is not stopped. One that is recovering hears of them from the leader or the survey that it needs anyway. A restore starts a later history, to which earlier marks and the waits that they caused do not apply.

**Tests.** `three_founders_of_six_are_stopped_by_the_bureaus_mark` and `no_mark_that_a_shard_gave_stops_it_as_it_grows_is_replaced_shrinks_and_is_restored`, in `cli/tests/restore/grown.rs`.

**Cost.** An endpoint that lies can now stop a shard of any size. So can a true mark, if a restore [counted too low](second-restore-counts-lower.md) and half of the earlier one's replicas are unknown to it. Restoring again mends that.

**Passed over.** Comparing where in the log the two sets of voters were made: founders that changed their own members would then pass for the newer.

**Left.** A node that followed the directory's founders meanwhile may have a snapshot that the true directory never made. It refuses that one until its numbers pass, since it looks just like a directory on old disks. A restart mends it.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. See `a_shards_founder_on_its_first_disk_waits_for_the_replica_that_was_added`.
