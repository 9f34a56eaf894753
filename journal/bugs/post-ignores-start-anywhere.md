# `post` ignored `--start-anywhere`

The independent test of these mends of the client found it.

**How it showed.** An item waited, and the refusal advised the option that she had saved. No release had this.

**Cause.** An item goes on its own terms, and took only `steady` from her settings.

**Fix.** It takes that consent from them too.

**Test.** `an_item_goes_once_she_agrees_to_start_anywhere`, in `cli/tests/newsroom/loans.rs`.

**Cost.** None.
