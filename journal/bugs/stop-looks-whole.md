# A stopped proxy ended a cut connection cleanly

Case: `transfer/stop-looks-whole`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as an empty download that looked whole, for a third of the connections that were opening at Ctrl-C.

**Cause.** A connection was set to end in a reset only once it was being carried.

**Fix.** It is so from the moment that it is accepted (`Program`). Only a finished stream or a refusal ends it in good order.

**Tests.** `a_connection_that_is_cut_as_it_opens_never_ends_in_good_order`.

**Cost.** None.

**Also.** A signal hushes the client before the proxy hears of it, so a connection in between got a refusal and an orderly end, and that test failed now and then.
It is reset too. The test is `a_connection_is_reset_if_the_client_stops_before_the_proxy_does`.
