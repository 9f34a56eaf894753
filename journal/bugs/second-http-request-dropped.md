# Every second request on a kept connection was lost

Case: `clients/second-http-request-dropped`. The independent test of 0.7.0's clients found it.

**How it showed.** Python lost every second POST through the HTTP proxy.

**Cause.** The service was told to close, and the program was not.

**Fix.** The proxy adds `Connection: close` to the final answer's head.

**Test.** `only_the_final_answer_to_a_plain_request_is_marked_as_the_connections_last`, in `apps/client/src/app/transfer/proxy/downlink.rs`.

**Cost.** None.
