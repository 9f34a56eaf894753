# A relay of 0.8.0 refused the file after a change of keys

Found by the independent tests of 0.9.0 (`upgrade/old-relay-refuses-new-network-file`).

**How it showed.** It exited 2 at its next start.

**Cause.** 0.8.0 knows no table `retired`.

**Fix.** The folder has `volunteers.toml`, which every release reads. `network.toml` keeps the table, so 0.8.0 still refuses that file: [no one file can do both](../one-history-of-keys.md#old-relays).

**Test.** `running::status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file`.
