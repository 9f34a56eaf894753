# `add` made a new shard at the addresses of a forgotten one

Case: `forgotten-shard-after-gap`. The independent test of the fix for [a forgotten shard](restored-directory-forgets-shard.md) found it.

**How it showed.** After the backups, log-1 was added but never started, and log-2 saved receipts. A restored directory forgot both. The `add` that `status` asked for made a new log-1 at log-2's addresses, and said to copy its homes over the live ones.
In the same state, `admin backup` exited 0 without log-2.

**Cause.** `add` guarded a forgotten shard's number, but not its addresses. `backup` went by the roster alone.

**Fix.** A layout of shards that has any of those addresses is refused, unless it takes that shard back. The advice names the shards that must come first. `backup` fails with the same advice, before it copies anything.

**Test.** `a_forgotten_shard_keeps_its_addresses_though_the_one_before_it_never_started`, in `cli/tests/orders/restored.rs`.

**Cost.** `backup` makes two more calls to each log replica, and waits 3 s if one is silent.

**Passed over.** Backing up the other groups first: a backup's date says that a shard that it lacks did not exist before that day.
