# A unit's metrics port answered in a service's place

Found by the independent test of 0.6.0's operator's tools. Case: `metrics-port-answers-for-service`. 0.5.0 has it too.

**How it showed.** An endpoint on port 7400 listed a service at `127.0.0.1:7400`. Its unit served metrics there, so the service could not start. `send` exited 0 on the metrics server's "400 Bad Request", and nobody had the message.

**Cause.** `alibi service` took a TCP port without looking at who else needs it, and any answer counts as a plain service's.

**Fix.** `alibi service` refuses a unit whose metrics would stand at the inbox's address, or at that of a service which an endpoint among the homes lists. A service may be listed later, so the metrics port also answers nothing but an HTTP GET or HEAD, which brings it nothing to keep. At first it answered any HTTP, and the independent test of that had a POST called delivered (`metrics-port-takes-http-message`).
Moving the metrics to another loopback address was considered. It would break every scraper, and still collide with a service that listens on all addresses.

**Tests.** `no_unit_serves_metrics_at_a_services_address` and `a_message_that_is_meant_for_a_service_gets_no_answer`. Each fails without its half.

**Cost.** A scraper opens a connection for each request.
