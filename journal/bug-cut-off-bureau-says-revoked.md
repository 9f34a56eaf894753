# A cut-off bureau told good reporters that they were revoked

Case: `replicas/cut-off-bureau-says-revoked`.

**Found by** the independent test of 0.5.0's replicas.

**It showed** when a reporter who was invited or enrolled after the cut ran `join` or `send`.

**Cause.** The endpoint called a key unknown by a roster of any age.

**Fix.** If its read of the directory is over 5 s old, it says that it cannot reach the directory.

**Test.** `only_a_fresh_roster_calls_a_key_unknown`.

**Cost.** Such an instance names no volunteers to a stranger. In the first 5 s of a cut, the old words are still possible.
