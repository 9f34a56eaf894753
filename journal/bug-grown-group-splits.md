# A disk from when the group had one replica led a group of its own

Cases: `replicas/grown-group-splits`, with and without `--directory`. The independent test of 0.5.0's replicas found it.

**How it showed.** A group grew from one replica to three. Its first disk came back, elected itself, and saved receipts that the others never had.

**Cause.** A survey needed only the voters on its own disk, and there were none.

**Fix.** A disk that names no other voter waits for every replica that the roster or `network.toml` names.

**Test.** `a_disk_from_when_the_group_had_one_replica_leads_no_group_of_its_own`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** A lone replica that restarts while another is listed but was never started waits for that one, and `status` names it.

**It did not heal.** A founder that had led alone kept the group down even once it had the present `network.toml`, since its entries have the same ids as the group's. A disk that names no other replica is therefore set aside and
refilled when the group turns out to have other voters. `a_founder_that_has_led_alone_on_its_first_disk_is_set_aside_once_it_hears_of_the_others` shows it. That costs a refill of such a disk.

**Left.** A directory replica with its first disk and its first `network.toml` knows of nobody, and leads alone. `known_issue_a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone` is expected to fail.

**Why the replica cannot be made to tell.** While the others are down, it has the same key, disk, settings and packets as a lone directory after a restart, which must lead. Nothing that was written later is on that disk. A new key
or history for the grown group would not reach it either. It is the case of a directory whose disks all went back, and has the same guards: `alibi admin` refuses it, as do nodes and reporters that saw more.
Only forbidding directories of one replica would end it, and those that 0.5.0 founded must go on working. The home in the operator's folder has the present file.
