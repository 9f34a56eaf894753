# `status` did not name an instance that loses packets

**Found by** a reading of 0.7.0's runbook for limits that break a promise.

**It showed** as exit 0, while the instance sent its reporters away.

**Cause.** The checkup did not carry the instance's own finding.

**Fix.** It does, and `status` fails with `loses_packets`.

**Tests.** `status_names_a_bureau_that_is_deaf_loses_packets_or_cannot_reach_a_witness`.

**Cost.** The checkup has a new name, so the operator, the directory and the endpoints upgrade together.
