# Fetched contacts lost their operators

The independent test of these mends of the client found it.

**How it showed.** Relays that her invitation did not name could still share a first circuit.

**Cause.** [The first mend](one-volunteer-holds-whole-circuit.md) stored fetched contacts in their plain form.

**Fix.** They are stored with their operators.

**Test.** `fetched_contacts_are_stored_with_their_operators_and_unlike_any_earlier_list`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** None.
