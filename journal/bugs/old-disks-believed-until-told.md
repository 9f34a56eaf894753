# A directory on old disks gave leases until an anchor that saw more reached it

**Found by** the work on 0.5.0's restores, as [restores.md](../restores.md) records.

**It showed** when every replica was put on an old disk without a restore, and the first bureau to reach it had lost its own disk or missed the news. A revoked reporter's message was Proved, and a suspended anchor was listed.

**Cause.** The directory took silence for agreement. No replica can tell old disks from a power cut.

**Fix.** A roll call (`roll_call.rs`). A replica that starts asks the leader. Unless [half of the voters](lagging-replica-spares-roll.md) have been running since a roll call, it proposes a new one. Until more than half of the anchors
have had what they remember compared with the directory, an endpoint's reads count for no lease. One that has seen more suspends them all, as before.

- An anchor with an empty disk does not answer, and writes no note, until it has read a directory that is in no doubt. Otherwise a restart would give it a voice.
- The roll holds those that have once answered, so a new network waits for nobody. A state of 0.5.0, such as the copy from before an upgrade, waits for the anchors that it lists. Earlier releases' anchors kept no note.
- An endpoint that kept running renews leases on its last read from before, at its true age. A [first lease](first-lease-bridges-roll-call.md) waits.
- At first the leader did not ask the others, and called the roll when it had restarted alone and was elected again: `a_leader_that_restarts_alone_calls_no_roll`.
- A `resurvey` stands for that anchor's answer, and a revoked one leaves the roll.
- A restore empties the roll, since each anchor then waits for the others or for its survey anyway.

**Tests.** `a_directory_on_old_disks_is_not_believed_although_no_anchor_remembers_more` and `after_a_power_cut_a_bureau_gives_leases_once_most_anchors_have_spoken_or_been_surveyed`.

**Cost.** After most replicas were down together, nobody sends while half of the anchors are down or have lost their disks. `status` says so. With a directory of one replica that is every restart.

**What is left.** If most anchors went back with the directory, or all missed what it lost, and the rest are out of reach, the machines that speak are in just the state of an honest restart at that earlier time.
Waiting for every anchor would let one dead landmark stop the network after a power cut, and would still not help if all went back. Reporters and the operator who have seen more refuse it:
`a_directory_on_old_disks_is_not_believed_although_the_anchors_went_back_with_it`. Editors' reads do not wait for the roll call, since audits must work while anchors are down.

**Since then.** That is mended, and its test passes.
