# A late list kept an answered item among the unanswered

**Found by** a test that failed on a busy machine, in 2 of 6 runs side by side.

**It showed** when an editor chose Unanswered while the desk's page still waited for an earlier list. The item that she had just answered stayed in it.

**Cause.** An open item stays listed until she asks for another list. The late answer was drawn first, and noted the open item for the new list.

**Fix.** An item is noted only for the list whose rows are shown.

**Test.** `an_editor_works_through_her_items_by_keyboard_and_her_marks_and_threads_outlast_the_program`, which meets the race only under load.

**Cost.** None.
