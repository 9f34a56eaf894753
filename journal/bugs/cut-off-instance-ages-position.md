# An instance that is cut off makes a new position old (open)

**Found by** the independent test of [floors with nothing added](directory-pause-hides-hers.md).

**How it showed.** Her usual instance had lost the directory 100 s before she confirmed. Her disc was 45 km, not 25 km. After hours she is refused once. The next `confirm` mends it.

**Cause.** That instance tells the replicas' last readings, which become her floors.

**Test.** `known_issue_a_confirmation_is_new_though_the_instance_that_answers_is_cut_off_from_the_directory`.

**Not tried.** `confirm` could go on to another instance when a word's leads are in much doubt.
