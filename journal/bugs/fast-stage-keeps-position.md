# Probes that beat light in one stage left the position standing

Case: `clocks/fast-stage-keeps-position`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a refusal with the wrong cause, after which her next message was Proved from the disproved place.

**Cause.** Probes had a check of their own, of the whole RTT alone.

**Fix.** A probe's times go through `Terms::judge`, as payload's do.

**Tests.** `probes_that_beat_light_in_one_stage_expire_the_position`.

**Cost.** None.
