# A stream's close was dropped if it could not leave at once

**Found by** reading the client.

**It showed** only in the code: the service kept its connection until the stream expired, and then saw a reset.

**Cause.** Only exchanges waited out a refusal.

**Fix.** A refused close is tried again in the background, so it keeps no place at the proxy.

**Tests.** `a_close_that_is_refused_holds_nobody_up_and_goes_once_it_can`.

**Cost.** None.
