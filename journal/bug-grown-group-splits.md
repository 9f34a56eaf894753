# A disk from when the group had one replica led a group of its own

Cases: `replicas/grown-group-splits`, with and without `--directory`. The independent test of 0.5.0's replicas found it.

**How it showed.** A group grew from one replica to three. Its first disk came back, elected itself, and saved receipts that the others never had.

**Cause.** A survey needed only the voters on its own disk, and there were none.

**Fix.** A disk that names no other voter waits for every replica that the roster or `network.toml` names.

**Test.** `a_disk_from_when_the_group_had_one_replica_leads_no_group_of_its_own`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** A lone replica that restarts while another is listed but was never started waits for that one, and `status` names it.

**Left.** A directory replica with its first disk and its first `network.toml` knows of nobody. The home in the operator's folder has the present file.
