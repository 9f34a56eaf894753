# A restore carried out a prune that had failed

Case: `operator/restore-prunes-held-receipts`. The independent test of 0.7.0's restores found it.

**How it showed.** A leader went down with an unconfirmed prune on its disk. The operator then held a story. A restore from that disk deleted its receipts.

**Cause.** A restore applied every logged command, and did so before the folder's holds.

**Fix.** A logged prune is carried out only if the folder has it, or the register shows that it was committed. The restore names the day of any other.

**Test.** `a_prune_that_the_folder_lacks_is_carried_out_only_if_it_was_witnessed`, in `nodes/log/src/machine/tests/restoring.rs`.

**Cost.** With both an old folder and a survivor that missed an election, a prune that did take effect must be repeated.
