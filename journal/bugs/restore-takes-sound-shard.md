# A restore replaced a sound shard, and other slips of its

Found by the independent test of 0.6.0's operator's tools. The fixes are in `apps/operator/src/restoring`, and the tests in `cli/tests/restore/doubting.rs`.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `tools/restore-takes-sound-shard` | An idle shard that waited for the directory was restored too, and audits then failed for good. | Having just what the copy has was an objection only from a leader. | It is one from most of the replicas too. | `a_restore_leaves_alone_a_shard_that_was_idle…` |
| `tools/restore-replace-shrinks-group` | `--replace A=B --replace B=C` left two replicas of three. | A member at the new address was taken for an earlier try's work. | Each move is recorded first, and any other member there is refused, as is an address named twice. | `groups_are_restored_onto_new_addresses…` |
| `tools/stale-rebuilding-skips-replacement` | After a restore, `replace-replica` in place kept the lost key, and could say that it had caught up. | The record of an earlier replacement stayed. The leader went by an old acknowledgement. | A restore clears it. A replica has caught up only once it has a new entry. | `a_restore_ends_a_replacement_in_place…`, and `a_voter_that_is_down_is_not_said_to_have_caught_up` in the replica crate |

**Cost.** A field in `orders`, and an empty entry every 2 s while a replica is being filled.

**`tools/restore-waits-for-every-host`.** `restore` said that a group is restored once most of it starts, but four of five wait for the fifth. They must: a restored home can be copied out a second time, so a replica
cannot tell it from an old disk of the restored group, and the fifth may be the one that remembers its vote. The words were wrong, and were mended. `remove-replica --force` gives the operator's word for the missing one.
