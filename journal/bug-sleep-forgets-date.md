# A laptop's sleep was not counted in the date that she last heard

Found by the independent test of the rule that dates a confirmation. No release had it. Case: `sender/sleep-forgets-date`.

**How it showed.** After a suspend, `confirm` had to call a bureau. If the Wi-Fi was not up yet, her next send was refused.

**Cause.** Each program counted only the suspends that it had lived through, and readings of two programs are compared.

**Fix.** A reading also counts those from before the program's start.

**Test.** `a_sleep_counts_alike_for_a_program_that_lived_through_it_and_one_that_started_after_it`.

**Cost.** None.
