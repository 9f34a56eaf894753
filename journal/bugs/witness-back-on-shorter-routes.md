# A witness that moved, and came back on shorter routes, keeps an anchor stopped

**Found by** a reading of [the rule for sites that may have moved together](two-sites-outvote-their-witness.md). It is open.

**It shows** in an anchor that is not steady and has no impartial site behind it. If the witness returns more than 3 ms and 5% sooner than remembered, the anchor carries nothing until it is restarted or resurveyed.

**Cause.** It waits for an answer in the remembered time, and learns no new time while it is in doubt.

**Why it is left.** An anchor that has itself moved toward the witness measures just the same behind a queue. If any time that light allows cleared it, one passing queue would free a mover and give false proofs.

**Test.** The former test "an anchor goes on once a witness that moved is back on shorter routes" was expected to fail.

**Since then.** [A survey names one boot](../surveys-name-a-boot.md), and remembered times decide nothing. That code and its tests are gone.
