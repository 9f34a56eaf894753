# Both ends' clocks stop around one round trip

**Found by** the argument for [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). It is mended for all but short stops, and those that no third clock is in reach to see.

**How it showed.** A round trip of 136 ms by Beijing was Proved as never CN, with a time of 57 ms, when her process and an unsteady bureau's were both paused for 75 ms. That was on real processes, with the pause hidden from their clocks.

**Cause.** Every reading at both ends is then that of a sound round trip.

**Fix.** The endpoint has the directory's replicas check its clock, and her verdict waits for that. The same round trip is now `timed_out`, and her proxy's connection goes on by a new circuit.
The check comes before she signs, so a verdict is still signed once, and a receipt has no new field.

**Tests.** `a_stop_of_both_ends_that_is_longer_than_a_call_to_the_directory_hides_no_detour`, `a_stop_of_both_ends_does_not_prolong_a_lease_and_costs_only_a_circuit` and `a_far_directory_delays_verdicts_and_costs_no_proof` in the client,
those of the endpoint's `clocks.rs`, and `a_bureau_whose_clocks_were_stopped_ends_its_circuits_and_a_proof_waits_for_the_check` on real processes.

**Cost.**

- A verdict through an unsteady bureau is later by a call to the directory's majority, and up to 20 ms. In a stream it can be later by one more of her requests, and a circuit that dies meanwhile leaves it Unproved. Replies wait for nothing.
- When a bureau loses the directory's majority, its verdicts stall once, for 2 s, and so can payload.
- An endpoint makes 10 to 50 calls a second to each replica. What that takes of a full machine was not measured, and the simulator has no such wait.
- A stop of an endpoint's clocks, or a suspend, ends all its circuits. If it is cut off from the majority too, it gives no more leases.
- Each of its cells has one more byte of frames. No packets are added: with calls of 30 ms, the client's rig took 25.8 and 17.8 a round trip at 0.1 and 1 a second, within the limits of 27 and 18.

**Still open, and why no rule closes it.**

| Case | Proof | Expected to fail |
|---|---|---|
| A stop no longer than a call to the replicas | Take a run with no stop, in which the call before takes its time on the way out and the call after on the way back. A run with a stop of that length between them, and the delays the other way round, has the same readings everywhere. | The former test "a stop of both ends that is no longer than a call to the directory hides no detour" |
| No third clock in reach, or all of them stopped too | The readings are those of a cut alone, or of a sound run. A rule that refuses the one refuses the other: nothing would prove from the moment that the directory is lost. | The former test "both ends stopping with no third clock in reach hides no detour" |

| Passed over | Why |
|---|---|
| Adding the call's time to each round trip, which is sound for short stops too | It is more than most have to spare. The like bound on never-twice's legs left 7 of 183 proofs on measured pings. |
| Having the endpoint check before it passes claims on | She has signed by then. A refused run leaves a gap in her session, and she can send it by another endpoint. |
| Adding the time that was lost to the endpoint's clock, and keeping its circuits | It gives a new false proof. Her bound on the exit leg subtracts that clock, so a leap after a stop would hide the stop from her. |
| Taking the first replica's answer | It may be on the same host. |
| Landmarks as third clocks, whose brackets are narrower by light's time | A network need have none. It would serve beside the replicas, and was not built. |

## Measured cost

`alibi lab world fenwater --scale 0.07 --duration-s 30`, then `alibi lab run`, on release builds of 55059e2 and e401680 and an idle machine of 32 cores. Three runs each, in turn; medians, with ranges where they matter.
The second commit has other fixes too, and lacks the later ones to this check.

| | As generated | With `--not-steady --not-fixed` |
|---|---|---|
| Proved, of offers | 74.1 → 73.8% | 52.7 → 52.8% |
| Reply to saved, median | 1,335 → 1,327 ms | 1,303 → 1,368 ms |
| Packets a second | 37,983 → 38,582 | 28,432 → 30,578 |
| The directory's cores | 0.10 → 0.16 | 0.11 → 0.24 |
| CPU a round trip | 1,264 (1,175 to 1,470) → 1,496 (1,288 to 1,552) µs | 1,862 (1,626 to 1,862) → 2,060 (1,756 to 2,483) µs |

Every promise held in all twelve runs. Three of the six sets waited for the host's CPUs, so the last row is noisy.

**Since then.** A client that may be virtual is [timed by echo](../echo.md), and both tests went with the old exchanges. See `clocks_that_stop_and_catch_up_hide_no_detour_from_echo_though_they_do_from_her_own_timing`. A stop of a clock that is stated steady is still unseen, and is in [the known issues](../../docs/known-issues.md).
