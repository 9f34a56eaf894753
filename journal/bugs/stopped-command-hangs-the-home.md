# Ctrl-Z on one command hung all the others

Case: `client/stopped-command-hangs-the-home`.

**Found by** the independent test of 0.5.0's client.

**It showed** as `send`, `doctor`, `position` and `confirm` waiting with no word, and the `send` then sending after its Ctrl-C.

**Cause.** Listing, adding or removing a ledger took a lock on the folder, with no limit.

**Fix.** That lock is gone. A ledger is removed only once another holds what it did, so a reader that misses one lists again. A time limit would have left the others refused for as long as the first was stopped.

**Tests.** `a_program_that_is_stopped_with_any_lock_holds_up_no_other`, `a_look_finds_all_that_others_have_committed_while_they_come_and_go`.

**Cost.** None.
