# One bureau's corrected date locks her out of another

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `sender/mended-bureau-locks-out-other`.

**How it showed.** She tried a bureau while its date was two hours fast. Once that is corrected, every send to another is refused after each `confirm`, until she uses the first again. If it stays slow, even that does not help.

**Cause.** It came with [the lowest lead](one-bureaus-date-hides-stop.md). A confirmation asks that bureau, does not store its new lead, and charges the difference to the others each time.

**Fix.** [One rule](unmet-bureau-takes-fast-lead.md) replaced the leads. No endpoint's word is changed by another's, and a refusal leaves her with a fresh one.

**Tests.** The seeded `a_refusal_and_one_more_confirmation_let_her_send_whatever_the_dates_are`. [A rule with no dates](slow-date-hides-pause.md) has since replaced this one, and has not the cost below.

**Cost.** A bureau whose date was behind hers when she last heard it may refuse her once after that is corrected. She cannot tell that from a pause and a date that is slow still.
