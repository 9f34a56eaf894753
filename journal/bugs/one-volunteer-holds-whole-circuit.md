# One volunteer held a whole first circuit

Case: `nodes/one-volunteer-holds-whole-circuit`. The independent test of 0.7.0's nodes found it.

**How it showed.** His three relays shared an operator's key, and were all three hops in 4 commands of 40.

**Cause.** A contact did not say whose it was.

**Fix.** Invitations and stored contacts carry four bytes of each volunteer's operator's key, and a first circuit takes one relay of each operator. Contacts that an earlier release stored have none, so her first command fetches them again with their proof. Naming only one relay of each operator was dropped on paper, since she draws from several lists at once.

**Test.** `her_first_circuit_has_no_two_relays_of_one_operator`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** An invitation is up to 8 characters longer for each volunteer, and 0.7.0 cannot read it.
