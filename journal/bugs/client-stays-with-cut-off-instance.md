# She stayed with an instance that had no directory, when another had

Case: `replicas/client-stays-with-cut-off-instance`.

**Found by** the independent test of 0.5.0's replicas.

**It showed** as proxies that carried nothing for up to 19 s after one of two instances had the directory again.

**Cause.** An instance that declined a lease was not asked again for 30 s.

**Fix.** While offers wait, it is asked again after 2 s.

**Tests.** `clients_turn_to_the_first_instance_that_has_the_directory_again`.

**Cost.** While the directory is down for all, a client with offers waiting builds a bootstrap circuit every few seconds, if she may use another instance.
