# A bureau that had just been paused said that it had too many requests

**Found by** the independent check of clients' records against the promises.

**It showed** as SOCKS code 1 and "too many requests waiting for the service", with a handful of connections open.

**Cause.** An endpoint with no fresh read of the directory serves nobody, and answered with the failure that means overload.

**Fix.** It has a failure of its own, which the proxy gives as code 3. An open connection waits it out, as before.

**Test.** `a_bureau_without_the_directory_is_not_taken_for_one_with_too_many_connections` covers the code. That the endpoint sends this failure was checked only on a running network.

**Cost.** One more kind of reply in the messages of 0.6.0.
