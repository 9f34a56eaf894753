# A cut-off bureau told good reporters that they were revoked

Case: `replicas/cut-off-bureau-says-revoked`.

**Found by** the independent test of 0.5.0's replicas.

**It showed** when a reporter who was invited or enrolled after the cut ran `join` or `send`.

**Cause.** The endpoint called a key unknown by a roster of any age.

**Fix.** An endpoint never calls a caller's key unknown. It says how old the read is that lacks it, or after 5 s, that it cannot reach the directory. The client takes that for a no only if the read
began after she first dialled, and until then asks again each half second.

**Tests.** `no_roster_by_itself_calls_a_key_unknown`, and `only_a_read_since_she_first_called_turns_her_key_away` in the client.

**Cost.** A key that truly is unknown is told so up to 3 s later, and a spent invitation up to 6 s.

**Options that failed.** A limit of 5 s on the roster's age left those 5 s open, as any limit would. An endpoint that remembered each caller would not do either, since she goes from instance to instance.
