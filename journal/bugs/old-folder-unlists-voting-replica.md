# An old folder unlisted a replica of the directory that still voted

Case: `operator/old-folder-unlists-voting-replica`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** The folder had missed a replacement in place. `remove-replica` exited 0, and the next restart left the directory down.

**Cause.** Nothing compared the folder's `network.toml` with the directory's voters.

**Fix.** The commands about replicas, and `status`, refuse a folder that knows nothing of a voter in the directory's register. A replacement in place also drops its mark of an earlier try once that try's replica has been barred.

**Test.** `a_folder_that_missed_a_new_replica_of_the_directory_is_told_so_and_removes_none`, in `cli/tests/orders/outdated.rs`.

**Cost.** A read of the witnesses for each command.
