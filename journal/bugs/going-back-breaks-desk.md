# After going back to 0.7.0, every fetch of an editor who had replied failed

**Found by** the independent test of upgrades. No release had this.

**It showed** as `invalid type: null, expected a string` for a reply's `address.json`, and no reply was renewed.

**Cause.** The reply's bureau had moved to a file of its own, and 0.7.0 needs it in the address.

**Fix.** The address names the bureau to which the reply was first meant to go.

**Test.** The end of `a_reply_follows_an_item_that_she_has_moved_to_another_bureau`.

**Cost.** None.
