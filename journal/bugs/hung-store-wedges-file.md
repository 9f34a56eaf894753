# A hung store and a full one wedged a file

Case: `inbox/hung-store-wedges-file`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as one file that could not be sent, though two stores were sound again.

**Cause.** The file's check waited for the hung store for ever, and each new offer joined that check.

**Fix.** A store that is waited for must do a trifle every 10 s. A sender is not refused by a check that began before she asked. A store's silence is no refusal: she offers the file again.

**Tests.** `a_write_does_not_wait_for_ever_for_a_store_that_hangs`.

**Cost.** A store that stalls for 20 s counts as failed for that item.
