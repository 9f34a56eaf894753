# An audit waited 10 s for a hung disk

Found by the independent load test of 0.6.0, with disks that hang: one audit of 61 took 10.9 s, against the checker's 10.

**How it showed.** The audit was right, but waited for one replica while two others could have answered. A group is to carry on when one replica stops.

**Cause.** A reader was sent on only once the disk counted as hung, which takes 10 s so that a busy disk does not cost a leader its place. A reader whose repair could not be written was never sent on.

**Fix.** A reader who has waited a second on a stalled disk is sent on, if another replica is fit and has had no stall for 30 s. The write of a repair is timed as a read.

**Test.** `a_reader_is_sent_on_long_before_a_disk_counts_as_hung_but_only_to_one_that_is_prompt`, in `infra/replica/tests/faults/failing.rs`. Reads that fail have their own test beside it.

**Cost.** A stalled read asks the other replicas for their reports five times a second.

**Passed over.** A limit of one second whatever the others say would fail every audit on disks that are all slow. Asking a second replica from the editor's side would double a large page on a slow line.
