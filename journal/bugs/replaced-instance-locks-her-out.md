# Replacing a bureau's instance locked reporters out

Cases: `sender/replaced-instance-locks-her-out`, `sender/replaced-instance-locks-her-out+learned`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as "relays answer but the bureau does not", for good. Her way out was a new home and key, which stranded her receipts.

**Cause.** Only an endpoint hands out contacts. And `--via-landmark` started from her invitation's bureaus and landmarks, even if she had learned of newer.

**Fix.** A landmark answers a new question on its relay's port, with instances and volunteers that a signed snapshot lists (`core/protocol/src/signpost.rs`). `--via-landmark` asks it when no volunteer or no
instance answers, and starts from all the landmarks that she knows. It replaces the knock through a landmark, by which an endpoint named volunteers with no proof.

**Tests.** `a_landmark_brings_her_back_when_every_instance_that_she_knew_was_replaced` and `she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved` in `home`;
`a_signpost_names_only_what_a_signed_snapshot_lists_and_only_to_a_whole_question`.

**Cost.** A landmark sees her address, so she must agree. Anyone can ask one for a few hosts' addresses. It makes a pass over all relays now and then. If her landmarks are all gone too, she needs a new invitation.

**A bug of the fix.** Its independent test (`transfer/way-back-blames-her-network`) found that signs under a key that she lacks were taken for silence. She is told of the key, which the second test above checks.
The same test pointed out that a cut-off landmark's old signs could take the place of newer contacts. She keeps the hosts that the signs do not name; that has no test of its own.
