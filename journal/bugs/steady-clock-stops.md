# Nothing noticed a stop of a steady anchor's clock

**Found by** the simulator's hand-made worlds, as [simulator.md](../simulator.md) records.

**It showed** with a landmark that was wrongly called steady, and whose clock stopped for 4 ms in every 40. Of 688 detoured round trips, 428 were Proved, and it went on.

**Cause.** `steady` was the operator's word alone.

**Fix.** In part. A landmark's answers carry its raw clock, so each brackets the gap between the two clocks. Delay can only widen a bracket. When the clocks of two sites have both gained on a steady anchor's by more than drift allows, it stops,
and is suspended with a standing that says what to do (`timekeeping.rs`). That catches a stutter within seconds, and any one pause that is longer than what the routes to its neighbours add to light's time.
Light's time each way narrows the bracket: at 10 ms from its neighbours, of which light needs 6.6, a pause of 6 ms is seen, and without that it is not.

**Tests.** `a_steady_landmark_whose_clock_loses_time_is_suspended_though_no_answer_is_too_soon`, and those of `timekeeping.rs`.

**Cost.** Eight bytes of an answer's padding.

**Still open.** Round trips in flight at the stop, and until the next challenges, are judged by the faulty clock. A shorter lone stop is never seen, and cannot be. A stop of 3 ms gives the very readings that 3 ms of delay gives by going over from the way back to the way out, and the machine has no other clock:
The former test "a stop shorter than what routes add to light is seen" was expected to fail. So was the former test "a lone stop of 4 ms is seen", since drift and rounding add 0.6 ms to those routes' 3.4. Asking the processor whether it runs under a hypervisor was passed over, since a host can hide that, and physical machines often have one too.
Having other clocks bear out each stamp before a verdict has the same blind spot, and is what an anchor that is not called steady already gets.

**Since then.** [A survey names one boot](../surveys-name-a-boot.md), and remembered times decide nothing. That code and its tests are gone. A stop of a clock that is stated steady is still unseen, and is in [the known issues](../../docs/known-issues.md).
