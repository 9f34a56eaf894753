# An item went again with all waived, beside a Proved certificate

Case: `known/waived-again-beside-proved-certificate`. The independent tests of 0.9.0 found it.

**How it showed.** Her laptop died as the item was stored, and her home was put back. `outbox --anyway` then sent it Unproved under a new id.

**Cause.** The log heard of a delivery only after it, and a log without that word was taken to show that there had been none.

**Fix.** The log saves her word before the item is stored. The same word makes a certificate possible, and a waiver impossible. A log that has lost or pruned records since the item's first day may have had it. See [one verdict](../one-verdict.md).

**Test.** `an_item_waives_no_more_although_its_sender_died_as_it_arrived_and_her_home_was_put_back`.

**Cost.** Each item waits for one more round trip and one more saving. After a loss, an item that was sealed before it must be posted anew to go with a waiver.
