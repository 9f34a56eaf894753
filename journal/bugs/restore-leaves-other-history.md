# No restore took back archived receipts whose leaves others had taken

**Found by** the review of [taking segments back](restore-stops-at-a-gap.md). It was on the list of known issues.

**How it showed.** A restore could not see the stores, and the shard went on. The lost receipts stayed whole in the stores, and no later restore gave them to an editor.

**Cause.** A segment was taken back only under its own leaves.

**Fix.** As its last step, a restore saves the records of each such segment again, under new leaves and their old day.

- It leaves out those that the shard has: from before the two histories parted, or from an earlier restore.
- If their day or a later one was pruned, it takes only those of a hold that each pruning of their day is known to have spared.
- The new segment is marked, so that a prune goes by its day. Any other that follows a later day waits for that one, in case a clock was set back.

**Test.** `a_restore_takes_back_a_segment_whose_leaves_another_history_has_taken` and the three after it, in `nodes/log/src/machine/tests/archiving.rs`. On the real programs, `later_restores_take_back_once_what_an_earlier_one_could_not_see_in_the_stores`.

**Cost.** Each restore reads those segments through. It stops after 256 MiB, and a restore from a later copy goes on. That much was not tried. Audits of those days show the receipts and still fail, since no hash shows that they are all.

**Not chosen.** The first restore could leave the lost leaves unused. But it would have to sign a tree with padding there, in which no receipt could be proved later.
