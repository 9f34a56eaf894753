# `--anyway` gave up on a slow link

**Seen.** After her link had come to add 300 ms, `send --anyway` and `replies --anyway` sent nothing in 8 of 8 runs. Half of them advised `--anyway`.

**Cause.** She first tries her whole policy: two circuits that are late, new pings, and a refusal that she sits out. That took about 10 s, which was all of her patience.

| Tried, on real processes | 300 ms | 600 ms |
|---|---|---|
| As it was | 0 of 8 got through | Not run |
| Her wait begins anew at each late probe, and when she waives more | 8 of 8 | 0 of 6, since over 10 s lay between those |
| **It begins anew at each step toward a circuit, for 45 s from the first of those** | Tested in the simulator | 6 of 6, in 29 to 43 s |

A longer patience for all who consent would have made each outage slower to report. A retry's wait never grows, since its endpoint must still remember the first try.
