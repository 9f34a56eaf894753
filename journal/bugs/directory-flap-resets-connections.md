# Two outages of the directory reset proxied connections

Case: `transfer/directory-flap-resets-connections`. The independent test of the proxy found it.

**How it showed.** With two instances, and the directory down for 35 s, up for 8 and down for 15, up to 4 of 32 proxies lost their connections.

**Cause.** Any lease from another instance counted against hers, and two such counts, however far apart, made her leave. A renewal on an old read counted too.

**Fix.** Once her instance has declined, the other is asked for a new read, and only that counts. With streams, hers is asked again before a second count. The count is cleared when hers gives a lease, or the other declines too.

**Tests.** `apps/client/src/core/tests/instances.rs`.

**Cost.** With streams, leaving an instance that really is cut off takes one more declined request. In an outage, once hers has declined, she does not renew on another instance's old read.
