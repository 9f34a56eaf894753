# Delay that changed sides hid a stop on a never-twice leg

**Found by** the argument for [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses), and then shown in the client's tests. It has no case on real processes.

**It showed** as a never-twice proof although one country had carried both legs. The leg's end was stopped during the detour, and the relays moved as much delay from one direction to the other.

**Cause.** A leg was raised by what a pair of cells around it took beyond the circuit's *quickest* pair. Relays that had always added delay made that quickest pair as slow as they liked.

**Fix.** It is raised by what the pair took beyond *light's* time. Nothing less is sound: relays with perfect links can imitate any real circuit, and hold all of its time beyond light's in reserve.
Three things keep never-twice usable:

- A steady landmark's clock times the pair where there is one, so each leg answers only for the way between its end and that landmark. The legs are then safe even if both ends stop.
- The planner counts the raise, and draws straight circuits or takes a near landmark. It used to let a never-twice circuit wander by 50 ms.
- Probes count it from the first, as does the slack by which she paces her questions, so a circuit that cannot prove is refused before any payload leaves.

**Tests.** `delay_that_changes_sides_hides_no_stop_on_a_leg`, and the simulator's `delay_that_changes_sides_hides_no_stop_of_either_end`. The search draws that world for every fifteenth seed.
The first accepts a refusal where the reserve is large, so `a_large_reserve_on_a_circuit_that_proves_hides_no_detour_in_a_stop` has a circuit with room for 20 ms of it. With the quickest pair in place of light's time, its 42 ms detour is Proved.
Without the fix, 15 s of it gave 5 false proofs with the clients stopped, and 12 with the endpoint.
No test failed when the exit leg was left unraised, since long stops also spoil the entry leg. `a_short_stop_of_the_endpoint_counts_in_full_on_its_leg` and the simulator's `no_stop_of_the_endpoint_hides_a_diverted_exit_leg` do, the second with 16 false proofs.

**Cost.** Round trips Proved under never-twice alone, simulated at scale 0.02 for 40 s with the default seed, once each. Never-once changed by under 1%.

| Share of anchors that are steady | `fenwater`, of 4,356 offered: before | After | `fenwater-internet`, of 3,662: before | After |
|---|---|---|---|---|
| All | 2,553 | 2,184 | 186 | 67 |
| Half | 2,544 | 2,153 | 183 | 7 |
| None | 2,413 | 221 | 154 | 0 |

The rest are refused, and fewer are Unproved than before. On real routes never-twice therefore needs a steady bureau, and mostly a steady landmark near her.

**Options.**

| Option | Result |
|---|---|
| The strict bound with the planner unchanged | Estimated from receipts at 223 of 4,693 proofs on `fenwater`. That counted the waits for tokens, and circuits that wandered. |
| Bearing out an unsteady endpoint's leg by her clock alone | With half the anchors steady, 1,737 on `fenwater`, against about 2,150 by the landmark's. |
| More questions | They take out jitter, but not the reserve, which every one of them may carry. |
| Judging each end's stop by itself, since only one stops | It would spare a network with no steady anchor, but the signed times would bound neither case, and editors judge them under other policies. |
| Sparing a machine that shows no hypervisor, or that she calls steady | Not built. A host can hide itself, so some false proofs would stay. |
| A witness on her own machine | Everything in a guest stops with it. |

**Changed tests.** The client's rig has links of 3 ms, so its never-twice reporter moved from Kyiv to near Kharkiv, where they are nearly straight. The two tests of delay in reserve ask that 70 ms of it is refused, and that 1 ms counts in the signed time.
The planner's brute force has 1,000 more seeds, with a steady endpoint. The small `fenwater` run has one more never-twice client, with room to spare: its own gave 6 proofs in the simulator, and could give none on a busy machine.
