# A restore from old disks lost a reporter, or a revocation given under 0.5.0

Cases: `tools/restore-forgets-joined-reporter`, `tools/restore-forgets-joined-reporter+looks`, `tools/old-disks-undo-earlier-revocation`.

**Found by** the independent test of the operator's tools.

**It showed** when the old disks had run for a while before the restore. A reporter's used invitation worked again, and a revoked editor read receipts.

**Cause.** A copy is known to be older than the folder by the ids of the orders that it lacks. A joining had none, nor had 0.5.0's orders, so positions of two histories were compared.

**Fix.** The ledger notes each used invitation like an order. And a leader that finds the ledger empty gives an empty order (`inheriting.rs`), which the folder notes at its next command, and which every disk of 0.5.0 lacks.

**Test.** `a_reporter_whose_joining_old_disks_lack_stays_enrolled_however_long_they_ran`. It shows the empty order's id in the folder, and the case shows its use, since that needs 0.5.0's program.

**Cost.** Nine bytes for each reporter, in the directory and in the folder.
