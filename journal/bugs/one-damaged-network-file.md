# One node's damaged `network.toml` failed audits and orders

Found by the independent tests of 0.9.0 (`replicas/one-damaged-network-file-fails-audits`, `replicas/one-damaged-network-file-locks-operator-out`).

**How it showed.** A flipped bit in the name failed audits at random, and one in the operator's key made a leader refuse her.

**Cause.** Nothing checked the file, or compared it with another.

**Fix.** A file whose witnesses no listed key has signed is refused. `status` compares each node's name and keys with the folder's. A reader who gets a checkpoint that does not verify asks the other replicas.

**Test.** `running::status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file`.
