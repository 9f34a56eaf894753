# After a restore, an anchor that was cut off before its suspension was listed again

**Found by** the work on 0.5.0's restores, as [restores.md](../restores.md) records.

**It showed** by reading: a running anchor cleared itself by its own last view, until another spoke.

**Cause.** Only an anchor that spoke from its disk had to wait for the others.

**Fix.** Every anchor waits until most have spoken, and any newer snapshot that lacks it overrules it. One that timed a short answer itself, and could not report it, stays stopped and reports it afterwards.

**Tests.** `a_running_anchor_that_may_have_missed_its_suspension_waits_for_the_others_too`.

**Cost.** After a restore, a network with half of its anchors down needs a `resurvey` of the rest.

0.5.0 promised that one which kept running returns at once. It does within a second or two while most anchors are up. With most down it cannot: the former test "an anchor that kept running returns although most are down".
Take an anchor that lost the directory at noon. Either the directory was destroyed then, or the anchor was only cut off, and was suspended on the word of one that has since died. The copy, the operator's folder and the anchor's memory
are the same in both, and only the others know which it was.

A directory that is put on old disks *without* a restore has [its own entry](old-disks-believed-until-told.md).

**Since then.** [The directory's witnesses](../directory-on-witnesses.md) replaced the roll call, and that test went with it.
