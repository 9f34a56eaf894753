# One connection that failed to open kept the proxy at a dead bureau

Case: `transfer/failed-open-binds-proxy-to-dead-bureau`.

**Found by** the independent test of 0.5.0's clients and connectors.

**It showed** as code 3 for every connection for ten minutes, under `--bureau any`.

**Cause.** A stream binds her to its bureau from the moment that its `Open` leaves, and one that failed was never closed.

**Fix.** An `Open` that has left and is given up is followed by a `Close`, for the proxy and for files alike.

**Tests.** `a_connection_that_failed_to_open_keeps_her_at_no_bureau`.

**Cost.** One more round trip after such a failure.
