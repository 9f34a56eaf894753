# A framed service's dead connection was never replaced

Case: `review/17-framed-connection-never-given-up`.

**Found by** the independent review of 0.5.0's code.

**It showed** as `may have arrived` for every message, although new connections worked.

**Cause.** Requests timed out, and their connection stayed.

**Fix.** It is given up when a request made after another timed out has timed out too, with no byte between. It also has keep-alives.

**Tests.** `a_connection_that_stays_silent_is_replaced`.

**Cost.** Messages still fail for about 40 s.

**Passed over.** `TCP_USER_TIMEOUT`, which does not see a service that has died behind a forwarder. Giving up at the first timeout would let one slow request fail the others.
