# `replies` failed for good once she forbade a bureau that she had used

**Found by** the independent test of the clients.

**It showed** as exit 1 at every asking, and a call to that bureau.

**Cause.** A bureau that she had posted to was asked whatever her policy.

**Fix.** It is not called. It is named as passed over, with word that a reply there cannot come.

**Tests.** `a_bureau_that_she_has_posted_to_and_now_forbids_is_named_and_not_called`.

**Cost.** None.
