# After a restore she could not join again in her own home

Case: `restore/rejoin-refused-in-her-home`.

**Found by** the independent test of 0.5.0's restores.

**It showed** as advice to use another home, which stranded her unsaved receipts under a key that was never enrolled again.

**Cause.** `join` refused any complete home, without asking whether its key was enrolled.

**Fix.** It asks. If the key is unknown, the invitation that first enrolled it does so again. No other invitation may, since the key may have been revoked as stolen. A home of an earlier release knows its invitation by the contacts in it.

**Tests.** `she_can_join_again_in_her_own_home_but_a_revoked_key_cannot` in `home`.

**Cost.** One more small file in a home.
