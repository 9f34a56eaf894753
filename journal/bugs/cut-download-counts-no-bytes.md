# A lost reply counted as no bytes

Case: `sender/cut-download-counts-no-bytes`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as `1 Unproved (3 B)` for a lost reply of 4 kB.

**Cause.** A lost reply was sized only by the repeat that succeeded, and there might be none.

**Fix.** It counts as full at once, and its repeat takes back the excess.

**Tests.** `a_lost_reply_counts_as_full`. It was once the second half of the test of 513 connections, and failed there now and then: the request waited behind hundreds of closings, and never left.

**Cost.** The count is too high until the repeat comes.
