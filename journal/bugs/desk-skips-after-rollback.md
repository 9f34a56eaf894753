# A desk skipped what a shard saved after going back

**Found by** reading the code, and then reproduced with real replicas and a real desk.

**It showed** as an alert that never came, and a delivery of which `desk fetch` knew nothing. So it could not have named that item as missing. The shard had gone back with its witnesses, and had grown past the desk's place before the desk read again.

**Cause.** A place was a leaf's number in an epoch. Only a restore changes the epoch, and until then the shard saves other records at the same numbers.

**Fix.** The desk keeps the tree in which it took its place, and shows it with each call. If that is no longer the start of the shard's tree, the shard answers as for a desk with no place: from the first leaf for deliveries, and from the day of the last whole reading for alerts.

**Tests.** `a_desk_raises_a_shift_that_a_shard_saved_behind_its_place_after_going_back` and `a_desk_learns_of_a_delivery_that_a_shard_saved_behind_its_place_after_going_back`.

**Cost.** Both calls have changed. Each reads one more tile if the tree has grown. After going back, a shift of that day which was merged into another's alert raises its own. A place for alerts that 0.7.0 kept has no tree, and is believed once.
