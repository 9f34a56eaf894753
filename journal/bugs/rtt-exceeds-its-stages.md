# A staged receipt named an RTT longer than its stages

Found by the promise check of 0.6.0's release build. Case: `clocks/rtt-exceeds-its-stages`.

**How it showed.** "The stages leave no time out" broke for 68 of 177 staged receipts, such as 6,826 µs over stages of 1,981 and 1,252. No proof was false.

**Cause.** The RTT was raised to the endpoint's timing of a pair with a cell that has no payload, and that cell's delay in a later stage is in no stage's time.

**Fix.** The endpoint's timing raises a staged RTT no further than the stages' sum, which holds every payload cell's way. No verdict reads a staged RTT.

**Test.** `a_stopped_endpoint_bars_a_whole_rtt_and_leaves_a_staged_one_as_measured`.
