# Never-twice asked for relays where it lacked a steady anchor

**Found by** the independent test of the fixes for stopped clocks. Its case is `never-twice-refusal-asks-for-relays`. No release had it.

**How it showed.** With relays at both ends, a slow long haul and no steady anchor, the refusal said to tell the operator where more relays are needed. A steady bureau proved the same message.

**Cause.** Since f806f59 a leg is raised by what the way takes beyond light's time. The planner gave `NoNearRelay` whether the leg itself was too long, or only its raise.

**Fix.** Before it says that, the planner searches once more with no leg raised. If a circuit would then prove, the cause is `NoSteadyAnchor`, and the remedy is a steady bureau or a steady landmark near her.

**Test.** `with_relays_at_both_ends_of_a_slow_way_never_twice_is_refused_for_want_of_a_steady_anchor`, in the planner's `learning.rs`.

**Cost.** One more search for each such refusal, which a planner with many relays keeps for a while.
