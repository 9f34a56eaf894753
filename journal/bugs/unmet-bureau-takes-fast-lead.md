# A new bureau takes the lead of a fast one

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `sender/unmet-bureau-takes-fast-lead`.

**How it showed.** She has used only a bureau whose date is two hours fast. She confirms, is paused for two hours, and sends to a correct bureau. That is Proved from a disc of 25 km. 0.5.0 does so too.

**Cause.** `DateLeads::of` gives a bureau that she has not met the lowest lead that she knows.

**Fix.** Every patch of `DateLeads` had caused a new bug, so one rule replaced it. The leads were kept against her wall clock, and mixed, so nothing said whose date had moved.
Each endpoint's word is kept apart, against her steady clock, and with the endpoint's own setting. One that she has not met gets the lesser of her date and the last that she heard.

**Tests.** The seeded `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do`. [A rule with no dates](slow-date-hides-pause.md) has since replaced this one.

**Cost.** Where her date is slow or a bureau's is fast, she confirms once more for each instance that she has not heard since her machine started. While the two differ, each `confirm` builds a circuit.

**Options that failed.** Capping the lead at zero leaves the same false proof at the fast bureau itself, once its date is corrected. Taking the least of all dates lets one slow bureau lock her out of every other.
Trusting no date needs a word from each instance before each confirmation, so she would call them all after every restart.
