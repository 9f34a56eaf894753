# A certificate said "all content Proved" on no receipt

Case: `newsroom/certificate-without-receipts`. The independent test of 0.7.0's newsroom found it.

**How it showed.** The sender was killed just as her item was stored. The log signed "all content Proved" with no Proved round trip and no anchor, and `verify` still passed after the bureau was disowned.

**Cause.** A client sends a piece's key only after finding it Proved, so unsaved claims were taken for no objection. That is the client's word and no receipt. The list of anchors, made from saved receipts alone, was taken for whole. The sender, the log and the audit each had a rule of their own.

**Fix.** `Content::of` is the one rule, with three outcomes: Proved, not Proved and not known. Anything short of every count and every receipt is at best not known, and so is an item with no Proved receipt. Readers work it out from a word's signed counts (`Word::content`, `Word::anchors`), so a certificate of 0.7.0 opens and says no more than those. The outbox reads 0.7.0's facts in the same way. An audit that may lack whole sessions calls no item's content Proved.

**Test.** `a_word_that_lacks_receipts_shows_neither_proved_content_nor_all_of_its_anchors`, `an_item_that_lacks_receipts_never_has_its_content_proved` and `released_facts_that_lack_receipts_do_not_show_proved_content`.

**Cost.** An item with an attempt that never gave its count does not verify, and has to be posted anew for that. One that is fetched before its last receipts are saved verifies only after the next fetch.
