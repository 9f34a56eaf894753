# One bureau's fast date hid a stop from another

Found by the third independent test of the rule of two clocks. Case: `sender/one-bureaus-date-hides-stop`.

**How it showed.** With one bureau's date two hours ahead, a pause of two hours did not grow her disc for a message to another. With no pause she was refused.

**Cause.** The fix of [the stale lead](other-bureaus-old-lead-hides-stop.md) gave every bureau the lead of the last that she heard.

**Fix.** Each keeps the lower of its own lead and that one, and one that she has not met takes the lowest. A lower lead only makes her position older. [One rule](unmet-bureau-takes-fast-lead.md) has since replaced that.

**Test.** `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do`.

**Cost.** After her own date has gone back, she may be asked to confirm once more.
