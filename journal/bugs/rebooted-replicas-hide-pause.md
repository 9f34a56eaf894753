# Replicas that were rebooted during a pause hid it

**Found by** the independent test of [the check by third clocks](both-ends-stop.md). No release had it.

**How it showed.** The directory's machines were rebooted while hers and the bureau's were paused. Her next messages were Proved on the snapshot from before.

**Cause.** A new boot's clock had no earlier bracket to exceed, and still counted towards the check.

**Fix.** It was at zero no sooner than the old one was last read, which is such a bracket. And a clock that was first heard after the last check cannot speak against another's gain. No replica's bracket is forgotten for its silence.

**Test.** `replicas_that_were_rebooted_meanwhile_hide_no_stop`.

**Cost.** Moving a majority of the replicas at once, with their keys, to machines that were already running ends an unsteady bureau's circuits once.

**Left.** The time for which those machines were off shows on no clock. Taking every reboot for a gain would close that, but a reboot of a directory of one would then end every position that is not fixed.
