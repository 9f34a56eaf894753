# Under `echo`, an upload crawled on a very slow uplink

**Found by** the independent tests of 0.9.0, as `field/very-slow-uplink`.

**It showed** as a file that was not stored in four times the link's time, with a quarter of its pieces Unproved.

**Cause.** Questions in cells of their own were outside the pace. Where a cell takes the link for most of the slack, one that met a payload cell made it late.

**Fix.** Such questions take a cell's place, and on such a link pieces go one at a time. [The design](../slow-uplinks.md) has the variants.

**Test.** `under_echo_a_slow_link_with_little_slack_carries_half_its_rate_and_spoils_little`, and `under_echo_a_file_crosses_a_link_whose_one_cell_outlasts_the_slack`.

**Cost.** An upload that starts at the lowest rate waits one cue for a train of questions.
