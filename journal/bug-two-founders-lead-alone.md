# Two founders of a shard of five led alone

Case: `v4/two-founders-lead-alone`, also with `--power-cut` and `--seven`. The independent test of the fixes to replicas and audits found it.

**How it showed.** A shard grew from two replicas to five. The two came back on their disks from before, while the three were down. They elected a leader and saved receipts, which the others never had.

**Cause.** Only [a disk that names no other voter](bug-grown-group-splits.md) waited for the replicas that the roster or `network.toml` names. Two old disks satisfied each other.

**Fix.** The voters that a recovering replica knows of must be a majority of all that are named. Otherwise it waits for the rest too, whose reports bring the present members. A lone disk is the smallest case of that.
If they are such a majority and all went back, most disks are old, which marks and the roll call deal with.

**Test.** `voters_wait_for_the_others_that_are_named_unless_they_are_a_majority_of_them_all`, in `infra/replica/src/recovery.rs`.

**Cost.** A whole group that restarts waits for replicas that are listed and have never run, if those are as many as its voters.

**Left.** Directory replicas that all have their old `network.toml` too know of no others, and lead. Tickets call back only a lone one.
