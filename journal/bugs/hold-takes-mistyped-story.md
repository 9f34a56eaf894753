# A hold took a mistyped story

**Found by** the independent test of the mends to orders. 0.7.0 has it too.

**How it showed.** `retention hold --story harbuor` exited 0. So did a `--from` that was a year ahead. Such a hold keeps nothing, so a prune could delete what it was meant for.

**Cause.** Only a hold's reporter was checked.

**Fix.** The shards are asked which parts of the hold would keep nothing (`log.idle`). Each story is asked about by itself, with the hold's reporters and days. So is each key that the directory does not know.
Any that is left refuses the hold, and is named. `--unseen` skips the check.

**Test.** `a_hold_takes_no_mistyped_story`.

**Cost.** A hold that is placed before its first receipt needs `--unseen`. A shard reads its segments' lists of sessions, newest first, until it has found each story. For a mistyped one it reads them all, which may need the archive.
A slip that spells another real story still passes.

**Not chosen.** `log.held` reads every segment even after a match, so any store that was down would have refused a sound hold.
