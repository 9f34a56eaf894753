# A disk from when the group had one replica led a group of its own

Cases: `replicas/grown-group-splits`, with and without `--directory`. The independent test of 0.5.0's replicas found it.

**How it showed.** A group grew from one replica to three. Its first disk came back, elected itself, and saved receipts that the others never had.

**Cause.** A survey needed only the voters on its own disk, and there were none.

**Fix.** A disk that names no other voter waits for every replica that the roster or `network.toml` names.

**Test.** `a_disk_from_when_the_group_had_one_replica_leads_no_group_of_its_own`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** A lone replica that restarts while another is listed but was never started waits for that one, and `status` names it.

**It did not heal.** A founder that had led alone kept the group down even once it had the present `network.toml`, since its entries have the same ids as the group's. A disk that names no other replica is therefore set aside and
refilled when the group turns out to have other voters. `a_founder_that_has_led_alone_on_its_first_disk_is_set_aside_once_it_hears_of_the_others` shows it. That costs a refill of such a disk.

## With its first `network.toml` too

Such a directory replica knew of nobody. It led alone for good, even beside the running group, whose calls it refused as a stranger's. That was given up on the argument that it cannot tell. But it can be told.

**Fix.**

- Each member gets a signed ticket from every other (`infra/replica/src/recalling.rs`), and shows it to one that is silent. The founder trusts its own signature, takes the holder for a hint, stops Raft and recovers again.
- A replica that knows no other listens for a second before it leads, so that it confirms nothing if a member can reach it.
- A disk that names a second node with no vote yet waits for that one too. It used to lead alone.
- `add-replica` of the directory ends with an empty order. Growth used to leave no trace in the directory's state, so `alibi admin` and the nodes did not refuse a disk from just before it, as had been claimed.

**Tests.** In `infra/replica/tests/faults/histories.rs`: `a_founder_with_its_first_disk_and_its_first_hints_is_called_back_before_it_confirms_anything`, `a_founder_that_leads_alone_stops_once_a_member_reaches_it`,
`a_disk_from_while_a_second_replica_was_being_filled_waits_for_that_one`, and `a_removed_replica_calls_nobody_back_even_after_a_restore_from_before_it_joined`. With the real programs: `cli/tests/orders/grown.rs`.

**Cost.** A group of one starts a second later. Replicas of a group that has changed or been restored keep `data/tickets`, and dial a silent member four times a second from a fresh port.

**Refusals passed for answers.** The second of those tests failed now and then on a busy machine. A ticket went only to a peer that sent no packets, and a founder that lets strangers connect sends refusals. So it got one only if a member's
first look came before its first call. A member that calls the others now also asks each for its report four times a second, and shows the ticket if that fails.

**Passed over.** A node's word would let one landmark hand the directory to replicas of its choosing. The snapshot key as the caller's key fails after two changes of keys, and a removed replica keeps it.

**Left.** While no member that has its ticket can reach it, the founder has the same key, disk, settings and packets as a lone directory after a restart, which must lead. The same goes for one that has since been removed.
`alibi admin` refuses it, and so do nodes that saw the group grow. What it confirms to others is set aside when it is called back.
`a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone` was expected to fail. Only forbidding directories of one replica would end it, and those that 0.5.0 founded must go on working.

**Since then.** That is mended, and its test passes.
