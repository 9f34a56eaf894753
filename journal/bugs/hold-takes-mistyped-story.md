# A hold takes a mistyped story

This is open. **Found by** the independent test of the mends to orders.

**It shows** as `retention hold --story harbuor` exiting 0. So does a `--from` that is a year ahead. No prune was run that deleted receipts so.

**Cause.** Only a hold's reporter is checked. A story may rightly be held before it has a receipt, so a refusal needs a way to say that this is meant. No mend was tried.

**Test.** `known_issue_a_hold_takes_no_mistyped_story`.
