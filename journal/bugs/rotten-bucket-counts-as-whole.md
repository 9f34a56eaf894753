# A copy that a bucket could not give counted as sound

Case: `inbox/rotten-bucket-counts-as-whole`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as "Nothing is lost" once the two other copies were gone.

**Cause.** Only an error of the operating system counted as damage, and a bucket's errors are never such.

**Fix.** Any failure to read a copy is a flaw, if its store still answers. Flawed copies are read again soon, in case the failure passes.

**Tests.** `a_copy_that_is_listed_but_cannot_be_read_is_mended_or_missed_until_a_restore`.

**Cost.** A passing error has a sound copy written again.
