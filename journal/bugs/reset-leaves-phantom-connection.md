# A connection that was reset kept the proxy at its bureau

Found by the independent test of 0.6.0's clients and connectors. Cases: `transfer/reset-leaves-phantom-connection`, `transfer/reset-sends-bytes-to-other-bureau`.

**How it showed.** Under `--bureau any`, a program reset its connection while her link was down. With nothing open, the other bureau's service was then refused as unlisted. If her bureau had died, the connection's waiting bytes went to the other.

**Cause.** The stream was forgotten when its closing was offered. An exchange that waited ahead of that then left, and noted the stream again.

**Fix.** An exchange leaves only while its stream is open. Letting it leave without noting the stream was tried first, and left the second case.

**Test.** `the_waiting_bytes_of_a_stream_that_was_closed_go_nowhere_and_bind_her_to_nothing`.

**Cost.** None.
