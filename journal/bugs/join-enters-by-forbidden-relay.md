# `join` entered by a relay in a forbidden country

Case: `clients/join-enters-by-forbidden-relay`. The independent test of 0.7.0's clients found it.

**How it showed.** `join --never KE` sent its first packets to Nairobi.

**Cause.** Joining dialled with an empty policy.

**Fix.** It works out her settings first, and uses [the same filter](forbidden-relay-is-pinged.md) as every other command.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** As there.
