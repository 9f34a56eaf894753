# A passing queue changes her circuit

**Found by** the check of [loosened tests](loosened-tests.md). It is **open**.

**It shows** in the client's rig, where every circuit queues by 30 to 150 ms for 2.5 s. On 17 of the seeds from 200 to 80,199 her payload then goes by another circuit.

**There are two causes,** and the test's seed had been put down to the wrong one.

- **The standby hears first.** Probes of a queue are about 2 s apart by then. If the standby's is the first after the queue, it takes over. No circuit is lost, since the two swap roles. Seeds 2,362 and 19,047 were traced to this.
- **Four times agree by chance,** within 1.5 ms, and she leaves the circuit as for a detour. Seeds 23,469, 49,093, 75,395 and 87,824 were traced to this.

| Tried, and undone | Result |
|---|---|
| One more time must agree, always or only after a queue | Seed 2,362 still fails, which led to the trace. |
| The standby waits for one more probe of the circuit in use | 3 of the 17 are left, and 4 in 140,000 seeds. But that probe waits for her allowance, so on both traced seeds she had a fit circuit 0.6 s later. |
| The same, for one time-out at most | 16 of the 17 are left. |

So the first cause can be mended, and the mend is worse than the fault: it holds her payload back to avoid a swap that loses nothing.

**No fix is possible for the second.** Until it ends, a queue whose times agree gives just the readings of a detour. Any number of them can agree, and she must leave a detour after some number.

**Tests.** The former test "no passing queue costs a circuit" showed the first, and the former test "no passing queue is taken for a detour" the second.

**Since then.** Those tests went with the brakes that they tried, and `of_thousands_of_passing_queues_none_costs_a_circuit` passes. A rare queue still costs a circuit, which no test shows.
