# Another bureau's old lead hid a stop

Cases: `sender/other-bureaus-old-lead-hides-stop`, `sender/other-bureaus-old-lead-hides-stop+pauses`.

**Found by** the second independent test of [the rule of two clocks](stopped-clocks.md#one-rule-in-place-of-the-guesses).

**It showed** as a proof from a disc of 25 km, two hours after she confirmed.

**Cause.** A confirmation kept how far each endpoint's date led hers, and only the last was checked. The others were from before her date had moved.

**Fix.** A confirmation keeps one lead, from the date that she heard last, for all endpoints. That [caused another](bug-one-bureaus-date-hides-stop.md), so each now keeps the lower of that and its own.

**Tests.** `a_commands_date_dates_a_confirmation_for_every_bureau_with_no_call`.

**Cost.** Bureaus' dates must agree. One that is ahead of the last that she heard makes her position that much older.
