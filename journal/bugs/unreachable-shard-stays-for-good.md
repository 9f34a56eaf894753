# A shard at mistyped addresses stayed for good

Cases: `restore/unreachable-shard-stays-for-good`. The independent test of 0.5.0's restores found it.

**How it showed.** It failed every audit, backup and hold, and no command took it out.

**Cause.** Nothing could tell a shard that never ran from a silent one that holds receipts.

**Fix.** `admin add` enrols a shard as not started. Its first leader has the directory mark it, and it saves nothing before it has seen that mark.
Until then `remove-shard` takes it out, or `add --instead-of` gives its number to other addresses. The directory refuses either once it has started.

**Test.** `a_full_shard_saves_while_no_other_can_and_one_that_never_started_is_taken_back`, in `cli/tests/orders/shards.rs`.

**Cost.** Two additions to the command line. A restore of the directory takes every shard for started, as it must those of earlier releases, so such a
shard can no longer be taken out.

**Passed over.** Taking the operator's word that a silent shard is empty would let audits pass without saved receipts.
