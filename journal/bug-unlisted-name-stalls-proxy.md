# A request for an unlisted name sent her after a missing instance

Found by the independent test of 0.6.0's clients and connectors. Case: `unlisted-name-stalls-proxy`, also with `--dead`.

**How it showed.** One of a bureau's two instances was retired or dead. Whenever a program asked her proxy for a name that is no service, as browsers do, all her open connections stalled, for 9 to 93 s.
The program, or a `send` to a mistyped service, was told that the directory does not list the bureau.

**Cause.** An instance that she had never met might have any service. So it was the only one that could have this, and she left a working circuit for it, however often it failed.

**Fix.** One that she has not met has the services of its bureau's other instances. A whole bureau that she has not met may have any, but for 30 s after the directory was found not to list it.
Passing over every unmet bureau that is silent or refuses was considered. It would tell her that a service does not exist when it is only out of reach.

**Tests.** `an_unknown_service_draws_her_to_no_other_instance_of_the_bureau` and `an_unknown_service_is_sought_at_another_bureau_until_that_is_found_unlisted`. Both fail without the fix.

**Cost.** A service that only some of a bureau's instances list may not be found. List it on all.
