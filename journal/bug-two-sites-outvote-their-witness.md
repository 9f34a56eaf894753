# Two sites that moved at once outvoted their lone witness

**Found by** the work on [the stored charges](bug-two-instances-outvote-their-witness.md).

**It showed** when two sites came too near to one anchor within 8 s. That anchor was suspended, and they worked on.

**Cause.** The directory counts short times, and those are just the same as after a move of the witness. Any higher count is beaten by as many sites.

**Fix.** The anchors know more: a move changes the mover's times to everyone, and leaves a witness's as they were. So an anchor that a firm dispute spares keeps its place only while
more than half of its other sites answer promptly, and none of those answers from nearer, which is 3 ms and 5% sooner (`borne_out` in `place_check.rs`). That holds for a steady anchor too, and across restarts, since the directory keeps the dispute.
A time from nearer is remembered only after 8 s, or the mover would learn its new place before it heard of the dispute.

**Tests.** `two_sites_that_move_at_once_do_not_outvote_their_lone_witness`, and on real processes `two_sites_that_move_at_once_stop_although_their_lone_witness_takes_the_blame`.

**Cost.** While a misplaced anchor waits for its `resurvey`, a witness of it stops if most of its own routes have changed. That `resurvey` frees it.

| Option | Why not |
|---|---|
| Suspend both, always | One mistyped landmark would stop every bureau that timed it. |
| Spare only a witness that has not restarted | Witnesses may start after the misplaced one, and a virtual machine moves without a restart. |

**Still open.** They work on for the 8 s that any confirmation lasts. If their other times are unchanged or padded to their old values, or they were misplaced from their survey on, every measurement is what a move of the witness gives, and no rule can tell:
`known_issue_two_sites_that_move_at_once_stop_although_the_way_between_them_is_as_long_as_it_was`.
