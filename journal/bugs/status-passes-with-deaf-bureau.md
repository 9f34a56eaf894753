# `status` passed while the only bureau's port was closed

Case: `nodes/status-passes-with-deaf-bureau`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** as "All is well.", while every `send` failed.

**Cause.** It examined an endpoint only over the endpoint's own connection to the directory.

**Fix.** It challenges each endpoint's port, as it does each landmark's.

**Tests.** `status_names_a_bureau_that_is_deaf_loses_packets_or_cannot_reach_a_witness`.

**Cost.** The operator's machine must reach that port.
