# `outbox --list --bureau` redirected every item

Case: `input/outbox-list-redirects-items`.

**Found by** the independent test of 0.7.0's input.

**It showed** as an item at a bureau that she had not chosen.

**Cause.** The options could stand together, and each was carried out.

**Fix.** `--list` and `--remove` refuse the options that change other items.

**Tests.** `no_slip_changes_an_item_and_no_damaged_item_is_delivered`.

**Cost.** None.
