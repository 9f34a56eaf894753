# A slow clock put an answer before its question

**Found** by the independent tests of 0.9.0.

**How it showed.** A reporter's clock fell two hours behind. Her newest item came last in the list, and first in its thread.

**Cause.** Only the sender's clock ordered items.

**Fix.** A record keeps when its fetch began. An item follows each letter that the editor had by then written in its thread, and each item that the desk already had and that claims to be over ten minutes newer. Ordering by arrival alone would have shuffled items that a running desk downloads side by side.

**Test.** `tray::order`'s own. Case: `users/thread-puts-answer-before-question`.

**Cost.** Items that 0.9.0 fetched keep their senders' order, as do those from a clock that is ahead.
