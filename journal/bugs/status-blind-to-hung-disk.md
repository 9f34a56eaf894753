# A hung or unreadable disk counted as sound

Cases: `replicas/status-blind-to-hung-disk`, `replicas/hung-reads-fail-audits`, `replicas/unreadable-leader-refills-nobody`. The independent test of 0.5.0's replicas found it.

**How it showed.** All was said to be well while a leader's disk completed no write. One whose reads hung kept the lead, refilled nobody, and failed the audits and backups that picked it.

**Cause.** Only writes that returned an error counted against a disk.

**Fix.** Reads and writes are timed, and one that has taken 10 s counts as failing. So does a repair that does not read back. Such a replica hands over the lead, `status` names it, and its readers and backups are sent to another.

**Test.** `a_leader_whose_writes_hang_says_so_and_hands_over` and `a_leader_whose_reads_hang_keeps_no_replica_from_being_refilled_and_no_backup_from_ending`, in `infra/replica/tests/faults/failing.rs`. For a reader, `a_reader_whose_reads_hang_leaves_turns_for_others_and_is_sent_on`, in `cli/tests/log/sharing.rs`.

**Cost.** A lock and a clock reading for each read of the disk. A reader is [sent on sooner](audit-waits-out-hung-read.md).
