# A `join` that was killed near its end could not be run again

Case: `client/join-cut-short-cannot-rerun`.

**Found by** the independent test of 0.5.0's client.

**It showed** as "this home is already in use", for a home with no policy or no position.

**Cause.** Empty settings marked the home as complete, and her own came afterwards.

**Fix.** Her position is written first, and her settings once, last.

**Tests.** `she_can_join_again_in_her_own_home_but_a_revoked_key_cannot` in `home`.

**Cost.** None.
