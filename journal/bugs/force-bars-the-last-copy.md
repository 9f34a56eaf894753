# A forced removal barred the only replicas that had what was saved

The independent check of the limits that 0.7.0 admitted found it.

**How it showed.** Two replicas of five were silent, and a third had an old disk. `--force` barred the two for good, although the witnesses held more than any of the three.

**Cause.** The bar that four replicas make by themselves looked at the register. The operator's did not.

**Fix.** Every bar needs a replica that stays, answers, and has the register's entry.

**Test.** `two_of_five_are_not_forced_out_while_they_alone_hold_what_was_saved`, in `infra/replica/tests/faults/witnessed.rs`.

**Cost.** If the two are really gone, the operator must restore, as she had to after the bar. The search's operator does so on that refusal.

**Left.** Receipts wait for no round, so the register lacks those of the last quarter of a second, or of up to 30 s while the witnesses are down. [Those can still be lost](../limits-of-the-witnesses.md), and their audits fail.
