# A fetch and a hand-over passed over an item that its bureau had lost

Cases: `items/fetch-passes-lost-item`, `items/hand-over-passes-over-lost-items`.

**Found by** the independent tests of 0.9.0.

**It showed** as exit 0, while one editor's folder had the last copy.

**Cause.** Any editor's word at any bureau was taken for a removal on purpose, and nothing compared her own items with the bureaus' lists.

**Fix.** An item's release names its parcel, so the desk asks the bureau whether it removed that. With no release it goes by a word at the item's own bureau. She is told of each last copy that she has, and a hand-over fails for it.

**Tests.** `a_hand_over_passes_over_no_item_in_silence_and_no_bad_one_blocks_another`.

**Cost.** The desk cannot put the item back: only its sender can seal it.
