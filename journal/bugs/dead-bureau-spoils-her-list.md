# One dead bureau made her saved list bad input

Case: `client/dead-bureau-spoils-her-list`.

**Found by** the independent test of 0.5.0's client.

**It showed** as every send exiting 2, while another bureau of her list was up.

**Cause.** Contacts name only the instances that are listed now, so a bureau that opened after she joined and then died looked like a misspelling.

**Fix.** Her home keeps the name of every bureau that it has heard of. One that is down is passed over, or refused as silent if it is her only one. Ignoring unknown names in a list would have hidden real misspellings.

**Tests.** `a_bureau_that_opened_after_she_joined_and_is_down_is_no_misspelling`.

**Cost.** One more value in her ledger.
