# What an inbox had before it was listed as one was on no roll

**Found by** the independent test of upgrades.

**It showed** as `All is well.` after the store of an inbox called `annex` was emptied. Release 0.7.0 had stored its items while it was a plain service, and the upgrade had given it `protocol = "inbox"`.

**Cause.** An endpoint rolls only what passes to a service that is listed as an inbox. These items had records, so no note of adoption stood for them either.

**Fix.** The first roll call to such a service puts all its items on the roll. A file beside the roll says that this is done, once every store has been read.

**Test.** `what_an_inbox_had_before_it_was_listed_as_one_is_missed_if_its_store_is_lost`.

**Cost.** If instances share that inbox, each answers for those items, so their loss must be accepted at each. It waits while the endpoint has a gap in its marks.

**Options.** A note of adoption in every upgraded inbox would be missed after each restore of a backup from before the upgrade.
