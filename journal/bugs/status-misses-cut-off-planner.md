# `status` missed a planner that was cut off from the directory

The independent test of the operator's tools saw it. It has no case.

**How it showed.** All was said to be well, while the planner's list of relays grew old.

**Cause.** `status` asked only whether a planner answers.

**Fix.** It also asks whether the planner has read the directory within 10 s, and reports `cut_off_from_directory`.

**Test.** `status_names_a_planner_that_cannot_read_the_directory`, in `outages`.

**Cost.** One call for each planner.
