# `desk fetch` waited two minutes for the page, and then failed

**Found by** a reading of [the mend for large items](large-item-blocks-the-desk.md).

**It showed** as `NOT FETCHED` for an item that the page was fetching into the same folder.

**Cause.** Only the holder of an item's lock could write it.

**Fix.** After 10 s a fetch downloads the item itself. An item's folder appears whole, so the first to finish wins, and the other stops at its next megabyte. A certificate has a lock of its own.
Failing sooner would have failed fetches that now pass. Waiting for good would hang behind a paused page.

Beside a page that had twenty items of 3 MB to fetch at 20 Mbit/s, `desk fetch` exited 0 in 29 s, with every item and certificate, and no draft was left.

**Test.** `a_fetch_does_not_wait_for_an_item_that_the_page_is_writing_to_its_folder`.

**Cost.** Two fetches into one folder can download a large item twice.
