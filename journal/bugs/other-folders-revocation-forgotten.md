# A restore forgot a node that another copy of the folder had added and revoked

The independent test of the mends to restores found it.

**How it showed.** After a restore from an earlier backup, that key could be listed as a volunteer's.

**Cause.** A folder knew only the former nodes that it had seen come and go.

**Fix.** Each read of the directory brings all the nodes that it has revoked, and the folder keeps them.

**Test.** `a_node_that_another_copy_of_the_folder_added_and_revoked_stays_revoked_after_a_restore`, in `cli/tests/restore/hearing.rs`.

**Cost.** 32 bytes for each revoked node, in each of the operator's reads.
