# `--via-landmark` learned new addresses, and dialled the old

Case: `client/moved-volunteers-lock-her-out`.

**Found by** the independent test of 0.5.0's client.

**It showed** as the same refusal each time, after showing her address to the landmark.

**Cause.** What it found was stored as her invitation's contacts, which the cached ones overrule.

**Fix.** It is stored as the cached contacts.

**Tests.** `she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved` in `home`.

**Cost.** None.
