# `doctor` passed for a service that was not listed

Case: `clients/doctor-passes-without-inbox`.

**Found by** the independent test of 0.7.0's clients.

**It showed** as exit 0 at a bureau where every `send` failed.

**Cause.** The endpoint answered that a service which it does not list is not down.

**Fix.** It says that there is no such service, and names those that it has. The list in its welcome would not do, since that ignores capitals. `doctor` tries another instance before it fails.

**Tests.** `the_doctor_fails_while_the_inbox_that_she_would_send_to_is_down`.

**Cost.** At a bureau with no inbox, `doctor` needs `--service`.
