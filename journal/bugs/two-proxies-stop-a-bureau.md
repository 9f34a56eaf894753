# Two reporters' idle connections stopped a bureau

Case: `nodes/two-proxies-stop-a-bureau`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** as failing messages for a third reporter, while `status` blamed the inbox.

**Cause.** An endpoint that was started from a shell kept the soft limit of 1,024 files, and let streams take them all.

**Fix.** An endpoint and an inbox raise the soft limit to the hard one. Streams leave a quarter of the files, and one client gets at most a quarter of the streams.

**Tests.** `two_clients_leave_a_third_both_streams_and_files_under_any_limit`.

**Cost.** Under a low hard limit, a client gets fewer than 512 connections.
