# An operator could not be banned while none of his relays was listed

Case: `tools/cannot-ban-unlisted-operator`.

**Found by** the independent test of the operator's tools.

**It showed** as exit 2 from a `ban` of his twelve digits, after a ban of his only relay.

**Cause.** The command looked for operators only in the snapshot.

**Fix.** It asks the directory for the operators of all registered relays.

**Test.** `an_operator_is_banned_while_none_of_his_relays_is_listed`.

**Cost.** One call.
