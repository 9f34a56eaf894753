# Uneven, long and small diversions raised no alert

**Found by** the independent test of [the mend for long diversions](long-diversion-raises-no-alert.md), and by the simulator. It is **mostly mended**.

| Cause | Fix |
|---|---|
| Times that differed by more than her link's jitter passed for an overload. | If the entry's answer has all of a long delay or none, the delay is at one link. Its times may then differ by a quarter of it. |
| Under `own`, a circuit that was too slow for probes got no looks. | It gets them once it is taken for dead, or its entry is over a second late. |
| A mobile link's jitter excused lateness in stages that the link is no part of. | Only 10 ms is excused there. |
| A standby that took over in a diversion got no payload, and so was not watched. | It keeps the watch, unless another circuit does, or has told of the shift. |

## Figures

These are from the simulator, on seeds that were not tuned on, except for three of the overload's.

| | Before | After |
|---|---|---|
| Missed, of 480 delays at the bureau: 300 to 1,500 ms, for 8 or 15 s, steady or varying by 50 ms | 184 | 0 |
| The same on her own link | Not run | 1 |
| Missed, of 40 delays at the bureau of 100 ms that vary by 50 and last 8 s | 5 | 5 |
| Missed, of 1,200 diversions on a mobile link | 14 | 2 |
| Shifts in 40 reporter-hours of Wi-Fi and mobile stalls | 0 | 0 |
| A nearly full machine, eight seeds: its share of the usual proofs | 0.60 | 0.59 |
| Its shifts | 308 | 305 |
| The same with every client under `echo`, three seeds | 0.01 | 0.01 |
| Its shifts | 202 | 259 |

On real processes, six reporters had 350, 800 or 1,500 ms added to their links for 10 s, with 25 ms of jitter. Three raised alerts before, and five after.
The miss was of 350 ms under `own`, and was not traced. Twelve more of 350 ms all raised one.

## Options that failed

Each is the nearly full machine's share on its three worst seeds, which was 0.49 before and is 0.45 now.

| Option | Share |
|---|---|
| Any times may differ by a quarter | 0.08, with four times the shifts on eight seeds |
| Only those over 200 ms late | 0.10 |
| Only after a sudden rise | 0.13 |
| Only for one who sends about once a second or more | 0.22 |
| Both of those | 0.39 |
| A ping of the entry for this purpose alone | 0.45, but its packets failed three of the client's tests. So the pings of a silence are used, and their late answers are now heard. |

**Tests.** In `testing/sim/tests/shifts.rs`: `so_does_one_that_varies_a_little`, `a_long_delay_of_a_few_seconds_reaches_the_log_by_her_own_clock`, `a_long_or_uneven_delay_on_her_own_link_reaches_the_log`
and `a_small_diversion_on_a_mobile_link_reaches_the_log_as_does_one_that_meets_a_standby`.

**Still open**, each with its expected failure there:

- A delay that is spread over several links looks just like an overload. The options above are the attempts at it.
- So does a small delay that varies by half.
- A dead circuit over TCP must be reset, or her kernel would go on sending its payload. So it can get no looks.
- In the one mobile miss that was traced after the mend, the times missed the limit by 7 to 12 ms, and some passed for jitter.
