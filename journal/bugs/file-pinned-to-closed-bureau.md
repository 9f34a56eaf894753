# A stored file could never go to another bureau

Case: `clients/file-pinned-to-closed-bureau`. The independent test of 0.7.0's clients found it.

**How it showed.** After its bureau was revoked, each try said to try again shortly.

**Cause.** A file's record kept its bureau for good.

**Fix.** If a file cannot reach its bureau, the command asks another for the roster, and goes elsewhere if that bureau has left. Otherwise the refusal names it, and `--bureau`.

**Test.** `a_file_stays_with_the_bureau_that_it_began_at`, in `cli/tests/transfer/bureaus.rs`.

**Cost.** Such a refusal takes longer.
