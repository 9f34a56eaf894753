# `status` and `doctor` missed a bureau that could not reach the witnesses

Case: `nodes/status-misses-bureau-without-witnesses`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** as exit 0 from both, while no file got a verdict.

**Cause.** No trial included the witnesses.

**Fix.** The checkup calls each, and `doctor` needs a quorum. An instance that lacks one advises its reporters to use another.

**Tests.** `status_names_a_bureau_that_is_deaf_loses_packets_or_cannot_reach_a_witness`.

**Cost.** `doctor` takes 1.5 s longer while a witness is down.
