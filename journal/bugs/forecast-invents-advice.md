# A forecast named countries in the way without a planner

The independent test of these mends of the client found it.

**How it showed.** With every known relay forbidden, it said that dropping one country would do. No release had this.

**Cause.** The bureau's country was given as the whole of the advice.

**Fix.** Such a forecast gives the cause, and no advice.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** None.
