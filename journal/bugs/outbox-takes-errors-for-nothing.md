# The outbox took an error or a silence for nothing

Cases: `items/damaged-list-revives-fallen-proof` and `history/outbox-passes-with-unanswered-item`. The independent tests of 0.9.0 found it.

**How it showed.** One bad bit in `disowned.toml` made `sent` call a fallen item Proved. `outbox` exited 0 with no answer about a copy that stayed. By reading: a failed read of her own cover left an item out of her record for good.

**Cause.** Each dropped an error.

**Fix.** Whatever shows a verdict fails for a damaged list, and names it. `outbox` still works, and fetches the list again. Any silence fails `outbox`. Only damage leaves an item out of her record.

**Test.** `a_damaged_list_of_disowned_anchors_is_not_taken_for_none` and `her_record_goes_only_when_she_asks_and_then_for_good`. `a_failed_read_leaves_no_item_out_of_her_record` has the cover.
