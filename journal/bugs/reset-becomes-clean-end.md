# A program's reset reached the service as a clean end

Case: `transfer/reset-becomes-clean-end`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as half a message stored by the inbox.

**Cause.** Writing the SOCKS answer took the socket's one error, which was thrown away. The next read then looked like an orderly end.

**Fix.** If that answer cannot be written, the stream is closed by a reset, and none of the program's bytes leave.

**Tests.** `a_connection_that_is_cut_as_it_opens_never_ends_in_good_order`.

**Cost.** None.
