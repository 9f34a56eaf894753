# Two followers filled up, and nothing could be pruned

Case: `storage/full-followers-block-pruning`. The independent test of 0.7.0's storage found it.

**How it showed.** The leader had room, and its followers took receipts until they had none. No majority could then log a prune.

**Cause.** Only the leader's own disk was asked.

**Fix.** A leader asks its followers twice a second. It takes only commands that free room while a majority would need a disk that is down to its reserve. A minority [falls behind](one-follower-fills-up.md).

**Test.** `a_leader_with_room_leaves_its_followers_reserve_for_freeing_room`, in `infra/replica/tests/faults/disks.rs`.

**Cost.** Two small calls a second to each follower. A group stops saving 256 MiB sooner in this state.
