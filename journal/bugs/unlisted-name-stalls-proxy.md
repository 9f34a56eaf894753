# A request for an unlisted name sent her after a missing instance

Found by the independent test of 0.6.0's clients and connectors. Case: `unlisted-name-stalls-proxy`, also with `--dead`.

**How it showed.** One of a bureau's two instances was retired or dead. Whenever a program asked her proxy for a name that is no service, as browsers do, all her open connections stalled, for 9 to 93 s.
The program, or a `send` to a mistyped service, was told that the directory does not list the bureau.

**Cause.** An instance that she had never met might have any service. So it was the only one that could have this, and she left a working circuit for it, however often it failed.

**Fix.** While she has a stream open, no service draws her from its instance. Otherwise one that she has not met is tried. If it fails, and is unlisted, or its bureau has answered by another instance, or the request is a program's, it is left out for 30 s.

Taking an unmet instance to have its bureau's services was tried first. The independent test of that (`service-on-one-instance-denied`) listed a service on one instance only, and 5 reporters of 6 never found it.
It also showed a dead bureau under `--bureau any` keeping the proxy from a sound one (`dead-bureau-and-unlisted-name-stop-proxy`).
For her own message a silent bureau is still waited for, or she would be told that a service does not exist when it is only out of reach.

**Tests.** `an_unknown_service_is_sought_at_another_instance_unless_she_has_streams_or_it_is_silent`, `a_silent_bureau_is_waited_for_with_a_message_and_not_with_a_programs_connection` and `an_unknown_service_is_sought_at_another_bureau_until_that_is_found_unlisted`. Each fails without the fix.

**Cost.** A service that her instance lacks is refused while another connection is open. With none open, an unlisted name costs a try at a missing instance every 30 s.

**Still open,** from the test of this rule (`restarted-bureau-called-no-service`). If the one that is left out alone has the service, she is told for those 30 s that the endpoint lists none such, which is true only of the one that answered.
She cannot tell that from a name that nobody has, and waiting for it was the bug. What is still open of it is `known_issue_a_service_that_only_another_instance_has_is_sought_while_she_has_streams`.
So is `known_issue_a_service_that_only_another_instance_has_is_sought_while_she_has_streams`, which shows the cost above: she uses one instance at a time, and leaving it would stall her connections.
