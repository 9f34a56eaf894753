# A dead bureau kept every confirmation stale

Case: `clocks/dead-bureau-locks-out-confirm`.

**Found by** the second independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses).

**It showed** as a refusal to send after a restart, however often she confirmed.

**Cause.** Only `join` and a confirmation's own call kept a date, and the call spent its 3 s on the dead bureau.

**Fix.** Every command keeps the date that it hears, and a confirmation takes the latest. The call's second circuit goes to another bureau, where only its fourth did.

**Tests.** `a_refusal_and_one_more_confirmation_let_her_send_whatever_the_dates_are`, and `a_call_for_the_date_soon_turns_from_a_dead_bureau_to_another`.

**Cost.** A small write for each command.
