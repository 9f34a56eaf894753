# Tests that had been loosened

**Found by** the independent checks of each release, in [promise-check.md](promise-check.md).

| Test | Cause | Now |
|---|---|---|
| A passing queue costs no circuit | Three times could agree by chance. A probe in time could still fail a circuit. | A detour takes four times that agree, and a convincing probe passes. The test allows no change in its 100 seeds. |
| A client that speeds up is held back for 9 s | Her caution faded with each answer. | It does not fade [in an overload](bug-full-machine-collapses.md). The test has its 9 s again. |
| A refused client asks 9 times | Chance could halve the long waits. | Those of over 90 s are only lengthened, and 192 s became 300. The test allows 9. |
| The judge's near misses | It skipped a round trip whose relay moved. | It takes the longest leg, and the straight ways to and from that leg's own ends. |
| The judge's P5 | It was told of a cut instance as of its whole bureau. | It follows each instance. Since a lease from one serves at another, it objects when all are cut off. |
| The client's four tests of shards | She no longer changes shard. | The outage of 120 s is back, in `storms.rs`. The other three are `another_shard_saves_the_runs_of_one_that_is_down…` and `a_session_goes_on_in_another_shard_once_its_own_is_full` in `cli/tests/log/faults.rs`, and `with_her_shard_down_she_sends_on_another…` in `cli/tests/reporter.rs`. |
| Two tests that would hang | | Both have limits, and fail. |

**Cost.** Leaving a detour with no standby takes one more probe, so the allowance begins with one more cell.

**One passing queue in 3,000 still costs a circuit,** where six did. On seed 771 four times in a row lie within 1 ms, which is all that a detour shows. A fifth would make it rarer and never impossible, and would slow every detour's end.
So the test of those 3,000 seeds allows one.

Having the standby wait for one more probe of the circuit in use changed nothing, and was taken out.

## Not changed

- **The rolling upgrade allows two Unproved attempts.** A message may be sent three times, each with its own receipt, so the old test refused right behaviour. Exit 0 still needs exactly one receipt.
- **The judge takes an end's word on declined cells.** Not taking it gave [86 false alarms](copies.md#fourth-rule-the-first-that-the-end-did-not-decline) in five million round trips. The wire cannot see an end's replay window. Nothing new was tried.
