# A removed item came back after a power cut, and none could be removed from a full disk

**Found by** the independent test of 0.7.0's clients.

**It showed** as a withdrawn item that her next post delivered, and as ENOSPC from `outbox --remove`.

**Cause.** Removing made a new folder to move the item into, and never synced the outbox.

**Fix.** The item's own folder takes a draft's name, and the outbox is synced. A draft whose last sync fails is taken back too, so "nothing was posted" is true.

**Tests.** `no_slip_changes_an_item_and_no_damaged_item_is_delivered` watches for the sync. The power cut and the full disk need a mounted image, and were run by their scripts.

**Cost.** One sync.
