# Every command refused the restored directory

Cases: `operator/admin-locked-out-after-restore`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** After old disks and the advised restore, `admin` and `status` said for good that the directory had gone back.

**Cause.** The old disks had published another snapshot under the number in `orders`, and a restore keeps its copy's snapshots.

**Fix.** The directory says where its last restore counted on from. If that is past what the folder saw, snapshots are not compared. Positions and the
ids of orders still are.

**Test.** `a_folder_that_saw_a_lost_snapshot_accepts_the_restored_directory`, in `cli/tests/orders/restored.rs`.

**Cost.** None.
