# Replacing a bureau's instance locked reporters out

Cases: `sender/replaced-instance-locks-her-out`, `sender/replaced-instance-locks-her-out+learned`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as "relays answer but the bureau does not", for good. Her way out was a new home and key, which stranded her receipts.

**Cause.** Only an endpoint hands out contacts. And `--via-landmark` started from her invitation's bureaus and landmarks, even if she had learned of newer.

**Fix.** `--via-landmark` starts from all that she knows, the latest first, which mends the second case.

**The first is still open.** If every instance that she knows is replaced while she is away, nothing that she can reach names the new ones. `alibi join` with a new invitation brings her back with her key and receipts, and the refusal says so. Without the operator it would take a new message, by which a landmark names bureaus.

**Tests.** `she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved` in `home`. `a_landmark_brings_her_back_when_every_instance_that_she_knew_was_replaced` is expected to fail.

**Cost.** None.
