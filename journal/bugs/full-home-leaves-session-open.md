# A `send` from a full home left a session that nothing could close

**Found by** the independent check of clients' records against the promises.

**It showed** when her home was full and the bureau went away as the command gave up. It said that nothing was sent, and the story's audit then failed for good
with "no closing count".

**Cause.** A home that cannot be written barred payload, but not the session's opening. The closing count could then be neither saved nor kept.

**Fix.** An opening waits for a writable home, as payload does. By then the ledger has reserved room for the count.

**Test.** `a_home_that_could_not_keep_a_closing_count_opens_no_session`.

**Cost.** A first opening waits for the command's first write to her home, which is under way while the circuit is built.
