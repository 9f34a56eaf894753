# `doctor` said that no bureau had a service which `send` found

**Found by** the independent test of the clients.

**It showed** under `--bureau any`, once four instances lacked the service.

**Cause.** An examination left such an instance by calling it ailing, and she looks no further once four are.

**Fix.** Those that only lack the service do not count toward the four, and each is tried once.

**Test.** `an_examination_tries_each_instance_once_for_a_service_that_they_lack`.

**Cost.** For a service that nobody has, `doctor` tries every instance, as `send` does.
