# The lab exported a round trip twice

**Found by** the independent check of the promises, in the `rewind` world.

**How it showed.** Four round trips were in `receipts.jsonl` twice, as Proved in one shard and as `snapshot_lost` in another.

**Cause.** A shard saves a claim, and its answer is lost. The directory goes back and closes. The claim is then sent again, to a shard that lacks it, and that can no longer have its snapshot.
The log allows that, since any shard may save any run. `alibi audit`, its export, its bundle and an item's certificate all count such a round trip once, as Unproved.
But the lab had an export of its own, which never took out a receipt that a worse one had outranked.

**Fix.** That export is gone. The lab runs an audit, and writes its file by the same code as `alibi audit --export`.
The judge lets `snapshot_lost` follow another receipt, in a world that wipes or rolls back the directory. It still checks that proof, and still objects if she was told Proved.

**Tests.** `a_claim_that_is_sent_again_to_another_shard_after_the_directory_went_back_counts_once_as_unproved` makes that state, and shows that users' commands were right.
The judge has `a_proved_receipt_may_give_way_to_one_without_its_snapshot_unless_she_was_told_proved`.

**Cost.** A run's reading waits up to 5 s for a dead endpoint, as an audit does. It reads the log once, where it read it twice.

**Passed over.**
- Letting the Proved receipt count. She is usually told of the later one, and sealed bundles would no longer match their reports.
- Asking the other shards before saying `snapshot_lost`. The run came to this one because its own was silent.
