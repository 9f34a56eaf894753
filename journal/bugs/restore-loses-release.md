# A restored inbox lost an item's release, and its one key was never told

**Found by** a tester of [two keys at all times](../two-keys-at-all-times.md), before 0.10.0 was released.

**It showed** as "All is well" after a restore, while only one editor could open an item that its sender had dropped.

**Cause.** The backup had the editor's own key, but not the second key and the release that came later. The desk doubted an item only while her own key was missing.

**Fix.** The desk notes each release that it sees, and puts it back. Her fetch and `status` then name the item.

**Tests.** `a_release_that_its_bureau_has_lost_is_put_back`.

**Cost.** An empty file on her disk for each item. If no editor fetched between the release and the loss, nobody has seen it, and the item is still not named.
