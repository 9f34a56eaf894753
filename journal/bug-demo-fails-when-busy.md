# The demo can fail on a busy machine (open)

**Found by** two full runs of the tests at once, beside the promise check.

**How it showed.** The demo's never-twice message was refused, and in the same minute the `fenwater` test proved no never-twice round trip. Of 18 more demos beside one run of the tests, one stopped because its first round trip took 21.6 ms, not 15, and was Unproved.

**Cause.** Each step asks that a single round trip be Proved, and the first has under 7 ms to spare. The verdicts were right.

**Not tried.** A farther country for the first step, or saying that the machine was slow and sending again under another story.
