# A bureau with over 100 services named none

**Found by** a reading of 0.7.0's journal and code for limits that break a promise.

**It showed** as `--bureau any` picking it for a service that it lacks.

**Cause.** A welcome has room for 100 hashes.

**Fix.** Past that it has a Bloom filter of the same size. By calculation it errs for one name in 1,700 at 200 services, and one in 15 at 500.
So before a message or a file leaves for such a bureau, she asks it, if she has a choice. That costs a round trip. A proxied connection does not ask, since its name may match a service in several ways.

**Tests.** `a_bureau_with_many_services_is_left_for_one_that_it_lacks_and_kept_for_each_that_it_has`, and `no_message_leaves_for_an_instance_with_thousands_of_services_that_lacks_its_own`.

**Cost.** A client of 0.7.0 takes such a bureau to lack every service, and uses it only if no other will do.
