# Check now, pressed before a stop, lifts that stop

**Found by** the last independent check of the promises.

**It showed** as 806 kB of replies in the 30 s after the page said "Checking has stopped", in 2 runs of 2.

**Cause.** `Office::ask` leaves a permit, which is taken for fresh consent once the stopped asking ends.

**Fix.** None yet. The permit should go after an asking that has stopped.

**Test.** None yet.
