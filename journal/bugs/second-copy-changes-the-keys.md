# A second copy of the folder handed out wrong files

Found in this round's tests of the operator's tools.

**How it showed.** A copy that had missed a new directory replica changed the keys, so that no right `network.toml` existed. A copy that was given new keys kept the retired ones in its homes.

**Cause.** `change-keys` checked only the keys, and homes were furnished only when the folder itself published.

**Fix.** It refuses a folder that lacks a replica, and takes up the witnesses in force. Any command that locks the folder furnishes the homes that have earlier keys.

**Test.** `running::status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file`, and `outdated::a_folder_that_missed_a_new_replica_of_the_directory_is_told_so_and_removes_none`.
