# Two buckets that had not synced could hold a segment alone

**Found by** reading, in 0.8.0.

**It showed** as a known issue of 0.9.0: a power cut lost archived receipts if two S3 servers had not synced after 900 s.

**Cause.** The default wait stood for a proof that no call to a server can give.

**Fix.** By default one settled copy must be in a folder, or in a bucket that `syncs`. A `settle_s` that the operator has written remains her word on all servers.

**Tests.** `servers_that_may_not_have_synced_hold_no_segment_alone_without_the_operators_word`.

**Cost.** An archive of only such buckets drops nothing until she adds a folder or gives her word, and `status` fails meanwhile.
