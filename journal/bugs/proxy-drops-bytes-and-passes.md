# The proxy exited 0 with bytes that it had thrown away

Cases: `links/proxy-exits-0-with-bytes-undelivered`.

**Found by** the independent tests of 0.9.0.

**It showed** when a script stopped the proxy as soon as `socat -u` had ended.

**Cause.** A stop ended each connection with no complaint, and the exit code came from the verdicts alone.

**Fix.** A stream says whether it still owes its service anything. One that is stopped or cut while it does is named as `not delivered`, and the proxy exits 1. The endpoint does not tell what it holds, so over a piece that the service has not answered counts as owed, until its end is acknowledged.

**Tests.** `a_proxy_that_is_stopped_with_a_programs_bytes_in_hand_says_so_and_fails`.

**Cost.** A stop can take a second longer. A large one-way upload whose connection is still open is named although it may have arrived.
