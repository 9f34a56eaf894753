# One bureau's corrected date locks her out of another

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `sender/mended-bureau-locks-out-other`.

**How it showed.** She tried a bureau while its date was two hours fast. Once that is corrected, every send to another is refused after each `confirm`, until she uses the first again. If it stays slow, even that does not help.

**Cause.** It came with [the lowest lead](bug-one-bureaus-date-hides-stop.md). A confirmation asks that bureau, does not store its new lead, and charges the difference to the others each time.

**Fix.** None was tried. The fix that caused it stays, since that ended a false proof.

**Test.** `known_issue_a_bureaus_corrected_date_makes_her_position_no_older_at_another` is expected to fail.
