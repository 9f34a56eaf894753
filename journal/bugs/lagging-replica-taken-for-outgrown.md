# A replica that only lagged was taken for an old founder

Cases: `outgrown-leader-never-returns` (also `--shard`) and `outgrown-follower-gives-no-quorum`. The independent test of [the rule for outgrown disks](two-founders-lead-alone.md) found both. That rule caused them.

**How it showed.** One of three replicas was paused while two were added and one was removed.

- If it had led, it stayed "leading, but cut off from the majority" until it was restarted.
- If another replica had died meanwhile, three of four ran, but the group stayed down until the dead one was removed by force.

**Cause.** Peers refused an outgrown replica's messages without saying why, and the new leader was a stranger to it.
One that did learn of the change recovered as after a start, which takes a leader or every voter. Its disk was then set aside.

**Fix.** A refusal names the present members, so whoever is refused as outgrown learns of it.
An outgrown replica then looks for a *witness* (`infra/replica/src/vouching.rs`): one of its own voters whose process has run since before the change, and has kept its disk.
Old disks lead only after all their voters have answered as old, so a witness shows that none has led. The replica keeps its disk. If it has not restarted, it goes on at once with its own term.

**Tests.** All of `infra/replica/tests/faults/lagging.rs`. `a_founder_that_is_set_aside_follows_none_that_has_not_heard_of_the_others` used to restart the other founder, and now requires it to come back by itself.

**Cost.** Setting a disk aside waits up to 5 s for each answer, all at once, if one of its voters is still a member and is down.
If all its other voters have left or restarted since the change, a lagging replica has no witness. It then waits for a leader or for every voter, as after a restart, and is refilled.

**Passed over.**

- Sparing a replica that has not restarted, or has not led: a paused one can follow two founders that went back, and sees just what it would in a group that never grew.
- Comparing log ids: both sides may use the same terms.
- Keeping the witness's knowledge on disk: a founder that led on an old disk may be given its right one again, and would then vouch for the others.
- Hearing the voters' reports when lonely: a replica that has been set aside reports no members.
- Undoing the rule: founders would again bring entries of their own into the group.

`a_replica_that_was_paused_makes_a_majority_although_all_that_it_knew_have_left` was expected to fail, and showed one with no witness.

**Since then.** That is mended, and its test passes.
