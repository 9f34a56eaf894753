# An area from a pipe was read twice, and `settings` did not show where it lies

There is no case. **Found by** the independent tests of the fixes to policies.

**It showed** as an error about an empty file, from `join` in a home with a saved policy, and from `settings`.

**Cause.** Both read their options once to check them, and again over the settings that are saved by then. And `settings` printed only the area's count of discs.

**Fix.** The options keep the discs that they have read. `settings` prints the line that `doctor` does.

**Test.** `an_area_is_read_only_once_and_settings_shows_where_it_lies`, which takes in the two earlier ones.

**Cost.** None.
