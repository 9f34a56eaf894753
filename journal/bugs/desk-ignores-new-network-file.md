# A running desk ignored a new network.toml

**Found by** the independent test of 0.7.0's clients.

**It showed** as items whose signatures were called wrong, after two changes of keys. Its story filter also split two encodings of one label, and did not apply to missing items.

**Cause.** The desk read the file once. The page compared labels as they were written.

**Fix.** Each fetch, reply, check and search for the log reads the file. The page filters by the label's key.

**Tests.** `a_running_desk_takes_a_new_network_file_and_lists_two_spellings_of_a_story_as_one`, `an_item_that_its_bureau_has_lost_is_shown_as_missing_until_she_dismisses_it`.

**Cost.** None.
