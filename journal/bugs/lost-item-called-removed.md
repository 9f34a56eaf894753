# A lost item can be called removed on purpose

This is not mended.

**Found by** a tester of [two keys at all times](../two-keys-at-all-times.md), before 0.10.0 was released.

**It shows** in two ways. Those who hold the last copies are told wrongly.

1. An item is removed before any fetch, comes again, is fetched, and is then lost. Its sender keeps her copy, but never sends it again. Release 0.9.0 does the same. `status` does report the loss.
2. An item without a release loses its parcel. It was fetched by 0.9.0, or has one key. A fetch and a hand-over exit 0, and a new editor is told that the bureau removed it.

**Cause.** In the first, `Parcels::was_removed` asks after the file's first name, whose note of removal stays for ever. In the second, only a release names the parcel, so `Holdings::was_removed` takes an editor's surviving word for a removal.

**What a fix needs.** The stores cannot tell a second name that was never used from one whose item is lost, so the first needs the endpoint's record. For the second, the inbox must answer for removals by the item's id. Dropping the guess would call every such item that was removed on purpose missing.

**Tests.** `known_issue_an_item_that_was_removed_and_sent_again_is_called_removed_when_it_is_lost` and `known_issue_a_lost_item_without_a_release_is_called_removed`.
