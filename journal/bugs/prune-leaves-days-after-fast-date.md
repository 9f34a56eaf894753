# A prune left days behind a wrong date, and said nothing

Case: `restore/prune-leaves-days-after-fast-date`.

**Found by** the independent tests of 0.9.0.

**It showed** after the log's date had once been 30 days fast.

**Cause.** A segment counts as no older than the latest day filed before it, which guards against a date that was set back.

**Fix.** The days 30, 1, 5, 40 are filed both by a date that was fast at 30, and by one that was slow at 1 and 5. Deleting would lose receipts in the second history. So they stay, and the prune exits 1, and names them and the day that takes them.

**Test.** `a_prune_fails_and_names_the_days_that_it_leaves_behind_a_wrong_date`.

**Cost.** A daily prune fails until it reaches that day.
