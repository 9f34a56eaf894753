# A backup shows the operator every receipt (open)

Found by comparing the manual's promises: the operator's key reads no receipts, and yet it fetches a backup.

**Why no fix can keep them from her.** A restore after the loss of every host must work from her folder and the backup alone. So whatever key opened an encrypted backup would be in her folder, or follow from it.
She could restore onto her own machine, enrol herself as an editor there, and read everything, with the product's own commands and no trace on the real network. A key that only the replicas held would not help, since
`init` writes their homes in her folder, and she runs their hosts. A key that only editors held would make every restore wait for one, and still leave her the replicas' disks, which must be readable to be served.

Encrypting under her key would pass the test and hide nothing from her, so it was not done. A backup's folder is made readable by its owner alone.

**What holds.** No read of the log answers her key, so reading through the network takes an enrolment that the roster shows.

**Test.** `known_issue_a_backup_shows_the_operator_no_receipt`, in `cli/tests/restore/known_issues.rs`, is expected to fail.
