# `change-keys`, killed after its last words and run again, changed the keys twice

The test that kills a command at each of its writes found it.

**How it showed.** The second run put a key to use that no reporter had.

**Cause.** The command deleted its mark, and then synced the folder. Without that sync, a power cut brought the mark back, and the next change did nothing.

**Fix.** The mark gets the machine's boot id once she has been told, and its deletion is the last step. A mark of this boot is of a command that was killed. One of an earlier boot is of a change that is over.

**Test.** `init_and_change_keys`, in `cli/tests/orders/killed.rs`. It again repeats every run that was killed.

**Cost.** One more small write.

**Left.** A kill between that deletion and the exit leaves just what a finished command does, so no second run can tell them apart.
