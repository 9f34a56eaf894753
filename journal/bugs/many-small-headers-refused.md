# The proxy refused 300 short headers

Case: `clients/many-small-headers-refused`. The independent test of 0.7.0's clients found it.

**How it showed.** A request of 3 kB got a 400.

**Cause.** The parser had room for 256 headers.

**Fix.** It has room for one on each line, so only the stated 64 KiB limits them.

**Test.** `only_their_bytes_limit_the_headers`, in `apps/client/src/app/transfer/proxy/http.rs`.

**Cost.** None.
