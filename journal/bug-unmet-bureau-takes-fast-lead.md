# A new bureau takes the lead of a fast one

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `sender/unmet-bureau-takes-fast-lead`.

**How it showed.** She has used only a bureau whose date is two hours fast. She confirms, is paused for two hours, and sends to a correct bureau. That is Proved from a disc of 25 km. 0.5.0 does so too.

**Cause.** `DateLeads::of` gives a bureau that she has not met the lowest lead that she knows.

**Fix.** None was tried. Capping that lead at zero would do, at the cost of one more `confirm` where her own date is slow.

**Test.** `known_issue_her_only_bureaus_fast_date_makes_her_position_no_younger_at_a_new_one` is expected to fail.
