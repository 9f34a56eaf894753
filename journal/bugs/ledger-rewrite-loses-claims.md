# A ledger that fell due for rewriting on a full disk lost claims

**Found by** reading, in the independent check of clients' records against the promises.

**It showed** on a 4 MB tmpfs that was filled under an open store. With a ledger of 1,040,000 bytes, a run of 16 kB was gone when the store closed. With one of 900,000 it was kept.
A client would lose the receipts of its last round trips so, and its closing count, if the log was down until it ended.

**Cause.** Room for those claims is set aside in the open file. A commit that took the file past its length went to a new file instead, for which there was no room, and so did every later one.

**Fix.** A commit is always added to the open file. The rewrite comes afterwards, and replaces the file only once the new one has its room. While it fails, no payload leaves.

**Tests.** `a_long_ledger_that_cannot_be_written_anew_still_keeps_claims`, and `a_ledger_that_is_written_on_stays_short`.

**Cost.** One more sync for each megabyte. A rewrite needs 64 kB more of free space.
