# A leader whose mount hung kept the lead

Cases: `members/hung-mount-keeps-the-lead`, also with `--directory`. The independent test of changes of members found it.

**How it showed.** The leader's data lay on a FUSE mount that stopped. It refused every command, went on sending heartbeats, and never handed over.

**Cause.** `tick` called `statvfs` on the task that also hands over the lead.

**Fix.** The disk is measured on a blocking thread, under the watchdog of writes, so a hung mount counts as a hung write even in an idle group. The locks that the task takes are never held across disk work.

**Test.** `a_leader_that_cannot_even_measure_its_disk_says_so_and_hands_over`, in `infra/replica/tests/faults/failing.rs`.

**Cost.** Ten hand-offs between threads a second.
