# One stranger can fill a relay's circuits

**Found by** reading, in the independent test of 0.5.0's nodes. **It is open.**

**It shows** in `known_issue_one_stranger_cannot_fill_a_relays_circuits`: once one address has taken the whole table, a create from another is refused.

**Cause.** Circuits without payload are limited only by the table's 20,000.

**Why it stays.** No fix was tried. A share for each address would bind only an entry's direct callers, since a stranger can come through other relays, and a create's address can be forged.
