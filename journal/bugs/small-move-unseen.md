# A restart a few hundred kilometres away often went unseen

**Found by** the measurements in [moved-anchors.md](../moved-anchors.md).

**It showed** in 92%, 50%, 22% and 4% of restarts 100, 200, 300 and 500 km away.

**Cause.** Routes differ by more than such a move does, so no timing can show it.

**Fix.** In part. A survey holds only for the machine on which the anchor was first listed after it, going by a hash of `/etc/machine-id`. A home that is started on another machine is suspended at any distance, before it registers.

**Tests.** `a_survey_holds_for_the_machine_on_which_the_anchor_was_first_listed`. What is left is shown by the former test "a small move of the same machine is seen", which was expected to fail.

**Cost.** New hardware or a new system at the same place needs a `resurvey`, as does each start of a container that makes a new id.

**Still open**: the same machine on a lorry, a virtual machine's image with its id, a system with no id, and a first start. Making an anchor wait for the operator after any absence would
catch the lorry, but 100 km takes an hour, so every longer power cut would stop a bureau until someone came. It would not catch an image, which travels in seconds.

Time out of sight does bound the distance, but to no use:

- The default disc has a radius of 1 km, which a lorry leaves in a minute, and a server takes longer to reboot. A start could assume nothing after any reboot, and every power cut would wait for the operator.
- The disc could grow with the absence instead. No timing shrinks it again, since the moves in question are those that timing cannot see, so an hour's cut would add 100 km for good. Nor has the directory a clock that is trusted to measure the absence.
- At a first start there is nothing to compare with but light, which is checked. A place that is wrong by less than routes add to light gives the times of a right one on straighter routes.

**Since then.** [A survey names one boot](../surveys-name-a-boot.md), and remembered times decide nothing. That code and its tests are gone.
