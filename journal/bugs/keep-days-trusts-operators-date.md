# Pruning trusted the operator's date

Cases: `restore/keep-days-trusts-operators-date`. The independent test of 0.5.0's restores found it.

**How it showed.** With her year one ahead, `prune --keep-days 365` deleted yesterday's receipts.

**Cause.** The days became a date by her clock alone.

**Fix.** The shard is sent the days too, and goes by the earlier of her cut-off and its own, which rests on a majority's date.

**Test.** `pruning_respects_holds_on_added_shards_and_leaves_old_proofs_standing`, in `cli/tests/log/operating.rs`.

**Cost.** None.
