# A prune deleted receipts whose hold had been lost

**Found by** reading the code. It was on the list of known issues.

**How it showed.** A shard went back behind a hold, with its witnesses and the operator's folder. Its restore said nothing, and the next prune took the held receipts. Where a restore did say so, a prune from a timer still took them.

**Cause.** The shard noted only that it had gone back, and its restore cleared that. Its heads then had the lower count of changes to the holds.

**Fix.** Whoever finds changes missing, be it the shard or a restore, places a hold on everything, named `lost-holds`. Its version makes up the count, so any later copy that lacks it shows the loss again. As an ordinary hold it reaches the other shards and the folder, and keeps what the archive has. A second count in the state would have needed a new format, and any new hold would have hidden the lost one.

**Test.** `a_hold_that_is_lost_with_the_shard_the_witness_and_the_folder_lets_nothing_be_pruned_after_a_restore`.

**Cost.** A prune fails until the operator releases that hold, even if her folder still had the lost one.
