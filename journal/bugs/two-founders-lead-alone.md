# Two founders of a shard of five led alone

Case: `v4/two-founders-lead-alone`, also with `--power-cut` and `--seven`. The independent test of the fixes to replicas and audits found it.

**How it showed.** A shard grew from two replicas to five. The two came back on their disks from before, while the three were down. They elected a leader and saved receipts, which the others never had.

**Cause.** Only [a disk that names no other voter](grown-group-splits.md) waited for the replicas that the roster or `network.toml` names. Two old disks satisfied each other.

**Fix.** The voters that a recovering replica knows of must be a majority of all that are named. Otherwise it waits for the rest too, whose reports bring the present members. A lone disk is the smallest case of that.
If they are such a majority and all went back, most disks are old, which marks and the roll call deal with.

**Test.** `voters_wait_for_the_others_that_are_named_unless_they_are_a_majority_of_them_all`, in `infra/replica/src/recovery.rs`.

**Cost.** A whole group that restarts waits for replicas that are listed and have never run, if those are as many as its voters.

## With their first `network.toml` too

Such directory replicas knew of no others. They led for good, even beside the running group, since only a lone replica took a ticket. Given the present file, they joined the group with their own entries, which have the same ids as its.

**Fix.** One rule in `infra/replica/src/outgrowing.rs`: a disk is *outgrown* if its voters are no majority of a later committed group, which has a voter that it never knew. It replaces the rule for a lone disk.

- A ticket comes with its holder's members. A replica that they outgrow stops, as it does if a report or a leader shows that, and its disk is set aside.
- Each of Raft's messages names the members that its sender knows. Otherwise a founder that had not been told would refill one that had.

**Tests.** In `infra/replica/tests/faults/histories.rs`: `two_founders_that_lead_alone_stop_once_a_member_reaches_them`, `two_founders_that_have_led_alone_are_set_aside_once_they_hear_of_the_others`
and `a_founder_that_is_set_aside_follows_none_that_has_not_heard_of_the_others`.

**Cost.** About 70 bytes for each member in each of Raft's messages. A replica that was away while half of the voters were added is refilled, unless [a witness](lagging-replica-taken-for-outgrown.md) shows that it only lags.

**Passed over.** Counting the ticket's holder as named, as a lone replica does: one name does not outnumber two voters, and three founders would rejoin through each other.

**Left.** While no member with their tickets can reach them, they are in just the state of a group that never grew, which must lead. What they confirm meanwhile is set aside.
`two_founders_of_five_with_their_first_disks_and_hints_do_not_lead_alone` was expected to fail. They are not called back to a group that was restored after their disks.

**Since then.** That is mended, and its test passes.
