# A dead bureau kept every confirmation stale

Case: `clocks/dead-bureau-locks-out-confirm`.

**Found by** the second independent test of [the rule of two clocks](stopped-clocks.md#one-rule-in-place-of-the-guesses).

**It showed** as a refusal to send after a restart, however often she confirmed.

**Cause.** Only `join` and a confirmation's own call kept a date, and the call spent its 3 s on the dead bureau.

**Fix.** Every command keeps the date that it hears, and a confirmation takes the latest.

**Tests.** `a_commands_date_dates_a_confirmation_for_every_bureau_with_no_call`.

**Cost.** A small write for each command. In that case she still confirms twice.
