# What an inbox had before it was listed as one was on no roll

**Found by** the independent test of upgrades.

**It showed** as `All is well.` after the store of an inbox called `annex` was emptied. Release 0.7.0 had stored its items while it was a plain service, and the upgrade had given it `protocol = "inbox"`.

**Cause.** An endpoint rolls only what passes to a service that is listed as an inbox. These items had records, so no note of adoption stood for them either.

**Fix.** The first roll call to such a service puts all its items on the roll. A file beside the roll says that this is done, once every store has been read.

**Test.** `what_an_inbox_had_before_it_was_listed_as_one_is_missed_if_its_store_is_lost`.

**Cost.** If instances share that inbox, each answers for those items, so their loss must be accepted at each. It waits while the endpoint has a gap in its marks.

**Options.** A note of adoption in every upgraded inbox would be missed after each restore of a backup from before the upgrade.

The independent test of this fix found that 17,000 adopted items pushed the other inbox's marks out of the directory, so that its loss with the roll went untold. Any busy inbox could do that to a quiet one. An endpoint with several inboxes now needs its whole sum, from the roll or else from the stores, and otherwise reports `items_unknown`: `one_inboxs_newest_items_hide_no_loss_of_anothers_when_the_roll_is_lost`. That can be a false alarm, if it has over 16,384 items and has lost its roll beside three or more that no instance names.
