# Tests that had been loosened

**Found by** the independent checks of each release, in [promise-check.md](../promise-check.md).

| Test | Cause | Now |
|---|---|---|
| A passing queue costs no circuit | Three times could agree by chance. A probe in time could still fail a circuit. | A detour takes four times that agree, and a convincing probe passes. The test allows no change in its 100 seeds. |
| A client that speeds up is held back for 9 s | Her caution faded with each answer. | It does not fade [in an overload](full-machine-collapses.md). The test has its 9 s again. |
| A refused client asks 9 times | Chance could halve the long waits. | Those of over 90 s are only lengthened, and 192 s became 300. The test allows 9. |
| The judge's near misses | It skipped a round trip whose relay moved. | It takes the longest leg, and the straight ways to and from that leg's own ends. |
| The judge's P5 | It was told of a cut instance as of its whole bureau. | It follows each instance. Since a lease from one serves at another, it objects when all are cut off. |
| The client's four tests of shards | She no longer changes shard. | The outage of 120 s is back, in `storms.rs`. The other three are `another_shard_saves_the_runs_of_one_that_is_down…` and `a_session_goes_on_in_another_shard_once_its_own_is_full` in `cli/tests/log/faults.rs`, and `with_her_shard_down_she_sends_on_another…` in `cli/tests/reporter.rs`. |
| Two tests that would hang | | Both have limits, and fail. |

**Cost.** Leaving a detour with no standby takes one more probe, so the allowance begins with one more cell.

**One passing queue in 3,000 still costs a circuit,** where six did. On seed 771 four times in a row lie within 1 ms, which is all that a detour shows. A fifth would make it rarer and never impossible, and would slow every detour's end.
So the test of those 3,000 seeds allows one, and the former test "no passing queue costs a circuit" was expected to fail on that seed. It [has since been traced again](passing-queue-changes-circuit.md).

Having the standby wait for one more probe of the circuit in use changed nothing, and was taken out.

## Replacements that were looser than what they replaced

**Found by** the independent check of 0.6.0's replaced tests.

| Test | What it let through | Now |
|---|---|---|
| The judge's bound of light in fibre | Any stop of her clocks in flight, even of 2 µs, let a cell's partner go straight. | The bound falls by no more than her clocks stood still between sending and reply. `only_a_stop_of_her_clocks_in_flight…` |
| The judge's P5 | A dead or paused instance counted as reaching the directory. | It must run too. `a_dead_or_paused_instance_does_not_reach_the_directory_for_its_bureau` |
| The lab's `fenwater` | Its added client proved for all the never-twice clients. | `fenwaters_own_never_twice_clients_prove` asks for 5 on virtual time. They get 6, of 210 offers of which the ceiling has 80. 0.5.0 got 20, so the added client had hidden a real fall. |
| The lab's reading of the log | It cleared the directory's alarm of old disks in any world. | The alarm fails the run, unless the world takes most replicas back at once. The tests are in `readback.rs`. |
| A steady anchor's stop of 4 ms | The expected failure had gone from 4 ms to 3. | It is still unseen, and has its own. On routes that never vary, 4.01 ms is seen. |

`clients_leave_a_bureau_that_alone_is_cut_off_from_the_directory` was suspected of resting on luck. Its history and receipts were the same in all 16 runs, on one to three cores of a busy machine.

## Not changed

- **The rolling upgrade allows two Unproved attempts.** A message may be sent three times, each with its own receipt, so the old test refused right behaviour. Exit 0 still needs exactly one receipt.
- **The judge takes an end's word on declined cells.** Not taking it gave [86 false alarms](../copies.md#fourth-rule-the-first-that-the-end-did-not-decline) in five million round trips. The wire cannot see an end's replay window. The judge now [checks that word](judge-believes-declines.md) against when the end acts.

**Since then.** The passing queue's expected failure went with the brakes that it tried, and `of_thousands_of_passing_queues_none_costs_a_circuit` passes. A rare queue still costs a circuit, which no test shows.
