# Status blamed the directory for the operator's own folder

Cases: `operator/status-blames-directory`, `review/07-status-blames-the-directory`. The independent test of 0.5.0's operator's tools, and the review
of its code, found it.

**How it showed.** With her disk full or `orders` damaged, it said only `directory_unread`.

**Cause.** Reading the directory and recording it were one step, with one error.

**Fix.** It reports `folder_unusable` with the true error, and checks everything else.

**Test.** `a_damaged_record_is_named_and_stops_no_other_check`, in `cli/tests/orders/restored.rs`.

**Cost.** A new cause in `--json`.
