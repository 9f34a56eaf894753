# Proxied connections were reset 2 s after their instance fell silent

**Found by** the independent test of 0.7.0's clients.

**Cause.** Their next bytes went to another instance, which answered that it had no such stream. The manual promises two minutes.

**Fix.** A connection's bytes leave only for its own instance. She calls on that every 2 s, and goes back once it answers, reads the directory and is listed. Meanwhile new connections go to another, and the waiting ones give up their share of the window.
The directory cannot tell her to give up sooner, since it unlists an instance that is cut off just as it does a dead one.

| Also mended | Cause |
|---|---|
| An outage of her own link of just under two minutes reset connections. | Their patience left no time to build a circuit. It is now 160 s. |
| Back at an instance, she had no lease for up to 20 s. | Renewals went by the age of the other instance's lease. |
| A service that only one instance has was out of reach for 30 s after a silence. | Nothing called on that instance. |
| With the first form of this fix, a browser kept her taking turns for good. The test of the mends found that. | New connections went to whichever she was visiting. They now go to the one that has had connections longest. |

**Tests.** Those in `apps/client/src/engine/tests/absences.rs`, and `a_connection_outlasts_a_silence_of_either_instance_or_both_but_not_a_restart_of_its_own`. That replaces a test which wanted a prompt reset at a death. No client can tell one from a silence.

**Cost.** A dead instance's connections hang until it restarts, or for 160 s. While two instances have connections, each waits about 3 s for its turn. Ending that takes a lease and a circuit for each instance at once, so it is a known issue.

Needless turns, and closes that went astray, [were mended later](close-goes-to-other-instance.md).
