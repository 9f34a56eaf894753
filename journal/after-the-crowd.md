# After the crowd

**Problem.** Once [endpoints advised a share](the-endpoint-sees-the-crowd.md), a calm day's receipts took 3.2 s at p99, where they had taken 2.0. On a host that took cores, the limit never ended.

**Decision.** Claims wait longer for a ride only while the advised share is under 1.1, or without advice after repeated queues. The standbys that a crowd has put off are built over 30 s.

## The causes

A share takes about 30 s to grow from 1 to the limit's end. All that time every client who had met a queue counted as in a crowd, and let her claims and their notices wait 1.2 s more.
And nobody in a crowd built a standby. So when the limit ended all built one together, which made a queue, which began the next limit.
