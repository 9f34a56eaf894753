# After a restore, a held story's audit failed for a prune that had spared it

Case: `tools/restore-fails-held-storys-audit`. The independent test of the fixes to losses and restores found it.

**How it showed.** Hold, back up, prune, restore: the story's audit of days long before the backup had passed, and then failed for good.

**Cause.** A restore repeats the prune, and did not [note which holds it spared](held-days-fail-their-audit.md).

**Fix.** Before a restored replica deletes a segment, it reads the segment's sessions, and notes each hold that takes none of them. A hold that came too late for its receipts still fails its audit.

**Test.** `a_restore_that_repeats_a_prune_still_knows_which_held_stories_it_spared`, in `nodes/log/src/machine/tests.rs`.

**Cost.** While anything is held, a restore reads the dictionary of each segment that it prunes again.
