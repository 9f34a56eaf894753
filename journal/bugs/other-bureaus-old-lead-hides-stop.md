# Another bureau's old lead hid a stop

Cases: `sender/other-bureaus-old-lead-hides-stop`, `sender/other-bureaus-old-lead-hides-stop+pauses`.

**Found by** the second independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses).

**It showed** as a proof from a disc of 25 km, two hours after she confirmed.

**Cause.** A confirmation kept how far each endpoint's date led hers, and only the last was checked. The others were from before her date had moved.

**Fix.** A confirmation keeps one lead, from the date that she heard last, for all endpoints. That [caused another](one-bureaus-date-hides-stop.md), and [one rule](unmet-bureau-takes-fast-lead.md) has since replaced the leads.

**Tests.** `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do`.

**Cost.** Bureaus' dates must agree. One that is ahead of the last that she heard makes her position that much older.
