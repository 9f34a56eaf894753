# An editor with thousands of stories stalled the directory

**Found by** the independent tests of 0.9.0. Case: `limits/editors-stories-stall-the-directory`.

**How it showed.** An editor had 6,000 stories, and had yet to move her spare. Her fetch stalled each of three replicas in turn, and reporters were refused meanwhile.

**Cause.** For each story with one key, the replica went through all of her labels and normalised each again. That is the square of their number, and it ran on the replica's state.

**Fix.** Her labels are normalised once, into a set. It costs nothing.

**Test.** `an_editor_of_many_stories_is_soon_told_which_of_hers_have_one_key`.
