# Two sites that moved at once outvoted their lone witness

**Found by** the work on [the stored charges](two-instances-outvote-their-witness.md).

**It showed** when two sites came too near to one anchor within 8 s. That anchor was suspended, and they worked on.

**Cause.** The directory counts short times, and those are just the same as after a move of the witness. Any higher count is beaten by as many sites.

**First fix.** An anchor that a firm dispute spares keeps its place only while more than half of its other sites answer promptly, and none of those answers from nearer, which is 3 ms and 5% sooner
(`borne_out` in `place_check.rs`). That holds for a steady anchor too, and across restarts, since the directory keeps the dispute. A time from nearer is remembered only after 8 s, or the mover would learn its new place before it heard of the dispute.
It left two movers vouching for each other, if the way between them was as long as before. Every measurement is then what a move of the witness gives.

**Fix.** Where no measurement can tell, both sides stop (`came_no_nearer`). If a time that an anchor remembers has fallen below light's, one of the two has moved. The anchor then goes on only by evidence that no other mover can have given:

- It is steady, and has run since it first measured the remembered time. At first any answer in that time would do, and the independent test of this fix freed two movers with 3 s of queue (`passing-delay-frees-movers`).
- Or sites behind it, as seen from the witness, answer as before, and are in no dispute with that witness. The directory names those that are (`Case::fellows`).

So however many sites one witness sees move, none vouches for another. A mistyped landmark stops nobody, since no time to it was ever remembered: one that beats light is not learned.
A `resurvey` that finds the witness at its old site says nothing for the others, so a running one then waits for an answer in the remembered time.

**Tests.** `two_sites_that_move_at_once_stop_although_the_way_between_them_is_as_long_as_it_was` and the four after it, and on real processes `two_sites_that_come_too_near_to_one_witness_stop_until_the_operator_has_dealt_with_it`.
Two tests of restores had a bureau that was not steady work on through just such a move. Their witnesses are now steady.

**Cost.** An anchor that is really moved without a `resurvey` stops those of its witnesses that are not steady, or have restarted, and have no impartial site behind them. They return when it is revoked, resurveyed elsewhere, or back.

| Option | Why not |
|---|---|
| Suspend both, always | One mistyped landmark would stop every bureau that timed it, and each would need a `resurvey`. |
| Ask for three sites, or for most | It only raises the number of movers. |
| Spare only a witness that has not restarted | Witnesses may start after the misplaced one, and a virtual machine moves without a restart. |

**What is still trusted.** The movers work on for the 8 s that any confirmation lasts. Two sites that were misplaced before they ever timed the witness look like its wrong survey, and work on as they did before it came.
