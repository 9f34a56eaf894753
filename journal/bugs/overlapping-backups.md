# A slow backup took a later one's receipts out of the folder

Case: `operator/overlapping-backups`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** Two backups into one folder both exited 0. The first ended last, wrote its older manifest, and deleted the second's files.

**Cause.** Nothing locked the folder.

**Fix.** A backup holds the folder's lock from before it reads the roster to its end. A restore shares that lock, and refuses a folder that is being written.

**Test.** `a_backup_waits_for_another_in_its_folder_and_a_restore_refuses_that_folder`, in `cli/tests/restore/doubting.rs`.

**Cost.** A second backup waits up to two minutes, and is then refused.
