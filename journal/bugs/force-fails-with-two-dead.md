# With two replicas gone, `--force` failed and did not say why

Case: `replicas/force-fails-with-two-dead`. The independent test of 0.5.0's replicas found it.

**How it showed.** It waited 30 s and said that a replica was catching up.

**Cause.** The survivors went on waiting for the second dead peer.

**Fix.** The refusal names that peer, and says what to run.

**Test.** `forcing_a_group_up_without_one_dead_peer_names_the_other`, in `infra/replica/tests/faults/operator.rs`.

**Cost.** None.
