# An idle connection was reset late, and the 513th got no answer

Cases: `sender/idle-connection-outlives-endpoint`, `transfer/connection-513-hangs`.

**Found by** the independent test of 0.5.0's sending commands, and the independent test of 0.5.0's files and proxy.

**It showed** as a reset 365 s after the endpoint had died, and as a program that hung with no word.

**Cause.** The 2 minutes ran only during a step, and an idle stream takes one every 4. At 512 connections the proxy stopped accepting.

**Fix.** A stream takes a step as soon as the client has no circuit. The proxy accepts 128 more connections, and refuses them with code 1 and the cause.

**Tests.** `an_idle_stream_asks_as_soon_as_there_is_no_circuit_so_that_its_patience_runs`, `one_connection_too_many_is_refused`.

**Cost.** An idle connection is reset by an outage of over 2 minutes, as documented, where it could last through a longer one by luck.
