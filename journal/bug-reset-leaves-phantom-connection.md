# A connection that was reset kept the proxy at its bureau

Found by the independent test of 0.6.0's clients and connectors. Case: `transfer/reset-leaves-phantom-connection`.

**How it showed.** Under `--bureau any`, a program reset its connection while her link was down. With nothing open, the other bureau's service was then refused as unlisted.

**Cause.** The stream was forgotten when its closing was offered. An exchange that waited ahead of that then left, and noted the stream again.

**Fix.** Only an opening notes a stream.

**Test.** `an_exchange_that_leaves_after_its_streams_closing_binds_her_to_nothing`.

**Cost.** None.
