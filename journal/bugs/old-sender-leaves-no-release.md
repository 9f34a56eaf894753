# A sender of 0.9.0 left no release, so an item's one key was never told

**Found by** a tester of [two keys at all times](../two-keys-at-all-times.md), before 0.10.0 was released.

**It showed** as exit 0 from `desk fetch` and `status`. The sender had handed a key to a second editor and dropped her copy, and that editor was revoked before the first fetched again.

**Cause.** Once her own key was stored, the desk left a release only while it saw two present keys.

**Fix.** It also leaves one if a key was handed to anybody but her and her spare.

**Tests.** `one_key_is_told_although_the_sender_left_no_release`.

**Cost.** An item with one key may be named although its sender still has it. `admin revoke` and `status` say nothing until that fetch. If the first editor is the one who leaves, with no fetch since the second got her key, the item is still not named: that looks like an editor who was enrolled again, for whom the sender waits.
