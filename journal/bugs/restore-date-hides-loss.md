# The operator's date said what a restore had lost

Cases: `restore/restore-date-hides-loss`, with and without `--ahead`. The independent test of 0.5.0's restores found it.

**How it showed.** After a restore from a machine two days behind, the audit of the lost day passed. From one a year ahead, a year of sound days failed.

**Cause.** The end of the loss was the date of the machine that ran `restore`. Even a right date was too early, if the old group worked on until the folders were copied out.

**Fix.** A restore writes a loss with no end, which fails every later day. Once the shard works, its leader commits the date that a majority of the replicas bears out.

**Test.** `receipts_and_losses_take_the_date_of_a_majority_of_the_shard`, in `cli/tests/restore/dates.rs`.

**Cost.** One command after each restore. A loss that an earlier release dated stays as it is.
