# An audit failed if the last witness of her file stopped while it ran

The independent test of 0.7.0 that recorded its clients saw it twice.

**How it showed.** The audit said that it could not read the witnesses. The next one passed.

**Cause.** Its second reading started from her file again.

**Fix.** It starts from the set that gave the first.

**Test.** `an_audit_outlasts_the_last_witness_that_her_file_names`, in `cli/tests/orders/witnesses.rs`.

**Cost.** None.
