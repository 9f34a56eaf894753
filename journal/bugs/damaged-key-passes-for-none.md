# A damaged key passed for none

Cases: `items/damaged-key-passes-for-none`, `items/dismissed-item-blocks-the-spare`.

**Found by** the independent tests of 0.9.0.

**It showed** as a hand-over that exited 0 without an item, and as a spare that never counted beside one bad parcel.

**Cause.** The inbox served a key unchecked, and one that does not unseal looks like somebody else's. A spare counted only after a hand-over with no trouble at all.

**Fix.** The inbox checks every parcel that fits one span, and tries the next copy. A key that cannot be read is an error. A spare counts at once, since keys are now counted for each item, and a dismissed item is no trouble.

**Tests.** `a_hand_over_passes_over_no_item_in_silence_and_no_bad_one_blocks_another`.

**Cost.** The inbox hashes what it serves of short parcels.
