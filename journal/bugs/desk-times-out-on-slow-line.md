# A desk on a slow line threw its downloads away

**Found by** the independent test of the clients.

**It showed** at 1 Mbit/s as 3 of 8 items of 9 MB in 900 s, although the line carries all in ten minutes.

**Cause.** Up to 64 spans share the line, and each had 300 s.

**Fix.** `Node::download` times out only once no part of any reply has come from that replica for so long.

**Tests.** `a_download_times_out_only_once_its_line_brings_nothing`.

**Cost.** While other replies keep coming, a read from a hung inbox waits for the replica's own limit of 900 s.
