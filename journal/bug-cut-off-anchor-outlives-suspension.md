# After a restore, an anchor that was cut off before its suspension was listed again

**Found by** the work on 0.5.0's restores, as [restores.md](restores.md) records.

**It showed** by reading: a running anchor cleared itself by its own last view, until another spoke.

**Cause.** Only an anchor that spoke from its disk had to wait for the others.

**Fix.** Every anchor waits until most have spoken, and any newer snapshot that lacks it overrules it. One that timed a short answer itself, and could not report it, stays stopped and reports it afterwards.

**Tests.** `a_running_anchor_that_may_have_missed_its_suspension_waits_for_the_others_too`.

**Cost.** After a restore, a network with half of its anchors down needs a `resurvey` of the rest.

0.5.0 promised that one which kept running returns at once. It does within a second or two while most anchors are up. With most down it cannot: `known_issue_an_anchor_that_kept_running_returns_although_most_are_down`.
Take an anchor that lost the directory at noon. Either the directory was destroyed then, or the anchor was only cut off, and was suspended on the word of one that has since died. The copy, the operator's folder and the anchor's memory
are the same in both, and only the others know which it was.

**Still open**, for a directory that is put on old disks *without* a restore. It is believed until an anchor that saw more reaches it, which takes about a second if one is running and connected.
`known_issue_a_directory_on_old_disks_is_not_believed_although_no_anchor_remembers_more` is expected to fail.

- If every anchor's disk went back too, all of the cooperative's machines are in just the state of an honest restart at that earlier time. No rule of theirs can tell the two apart. Reporters and the operator who have seen more refuse it.
- Having it wait for most anchors after every start would close the rest. But it cannot tell old disks from a power cut, so each power cut that took half the anchors too would stop the bureaus that were left.
- Anchors could tell each other how far they have seen the directory, in their answers. That helps only one that has lost its disk, while all that saw more reach it and not the directory. And one wrong figure would stop them all. It was not built.
