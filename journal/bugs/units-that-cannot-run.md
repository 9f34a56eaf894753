# Some units could not run, and root locked a service out

Cases: `review/05-units-that-cannot-run`, `review/04-options-as-root-lock-the-service-out`.

**Found by** the review of 0.5.0's code.

**It showed** as a unit that failed at every start: on a port under 1024, with a home in a temporary folder, or after root had changed a relay's option. An inbox's unit listened only on loopback.

**Cause.** The unit had no right to low ports, always hid the temporary folders, and took no address. A node that root ran wrote files that only root could read.

**Fix.** Units may bind low ports, and hide the temporary folders unless the node's own is there. `alibi service --inbox` takes `--listen`. No node runs in a home whose key is another user's; it says how to run as that user.

**Passed over.** Giving a replaced file its old owner would miss the files and folders that a node makes as it runs.

**Tests.** `a_unit_lets_its_node_listen_where_it_must_and_see_its_own_folder`, `no_node_runs_in_another_users_home`. No unit was run under systemd itself.

**Cost.** Whoever ran a node as root in another user's home must use that user, or take the folder.
