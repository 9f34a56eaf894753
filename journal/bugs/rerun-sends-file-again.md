# A second run sent a stored file to another bureau

The independent test of these mends of the client found it.

**How it showed.** Its bureau was restarting, and the whole file travelled again. No release had this.

**Cause.** The first mend of [a file that was tied to a closed bureau](file-pinned-to-closed-bureau.md) untied every stored file.

**Fix.** A file is untied only from a bureau that has left the roster.

**Test.** `a_file_stays_with_the_bureau_that_it_began_at`, in `cli/tests/transfer/bureaus.rs`.

**Cost.** None.
