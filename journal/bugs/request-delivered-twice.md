# A proxied request reached the service twice

Cases: `transfer/request-delivered-twice`, `transfer/request-runs-at-two-instances`, `transfer/request-runs-at-two-instances+cut`.

**Found by** the independent test of 0.5.0's files and proxy, and the independent test of 0.5.0's clients and connectors.

**It showed** as a request run twice after two relays had stalled, or after an instance had died; and as an empty reply with a clean end.

**Cause.** The client's id alone named a stream. A late `Open`, or one repeated at another instance, made a second connection of that name, and exchanges went to either.

**Fix.** The endpoint draws a token for each connection, and takes an exchange only with that token. This needs no memory, and no clock. The latest 65,536 closed ids are also remembered, only so that a late `Open` makes no empty connection. A `Close` is clean only where the end of the client's bytes has come.

**Tests.** `a_request_reaches_only_the_connection_that_its_stream_was_opened_on`, `an_opening_that_comes_after_its_stream_has_closed_connects_nowhere`.

**Cost.** 8 bytes in each exchange, and a changed message. An `Open` that is repeated at another instance may still leave an empty connection at the first, which is reset after 10 minutes.

**Passed over.** Remembering closed ids alone. It does nothing for two instances, and any memory ends.
