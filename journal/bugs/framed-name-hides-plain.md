# A framed service hid another bureau's plain one

Case: `transfer/framed-name-hides-plain`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as SOCKS code 2 under `--bureau any`, for a name that another bureau served.

**Cause.** The welcome listed names, and not whether each takes streams.

**Fix.** A name's mark in the welcome covers that too.

**Tests.** `a_service_that_takes_only_messages_draws_no_stream`.

**Cost.** None.
