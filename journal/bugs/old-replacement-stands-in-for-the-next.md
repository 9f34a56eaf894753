# A replacement that was killed at its end stood in for the next one

It was read in the code, by the independent check of the mends to the operator's commands.

**How it showed.** `replace-replica A --new A` was killed once its replica voted. When that replica was lost in turn, the same command kept its key, and waited for it.

**Cause.** The folder's mark of the first replacement ended only with its command, or with a bar.

**Fix.** It also ends if the new replica has its vote and is silent, or has no home in this folder.

**Test.** `a_replacement_that_was_killed_once_its_replica_voted_does_not_stand_in_for_the_next`, in `cli/tests/orders/replacing.rs`.

**Cost.** Such a command waits 3 s for that replica.
