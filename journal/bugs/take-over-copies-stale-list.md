# A take-over left a stale list in the directory's homes

**Found by** an independent test, before 0.10.0 was released.

**It showed** when a copy of the folder from after one change of keys took over while the directory was down, and its homes' `vouched.list` went to the hosts. Evidence from before the lost folder's last change then failed.

**Cause.** While the earlier list was owed, no new list was written to a home, but the old one stayed there, and replaced the directory's.

**Fix.** The home's list is deleted then, if the folder's has all that it has. One with more stays, since a replica may run in that home.

**Test.** `a_take_over_while_the_directory_is_down_keeps_what_the_lost_folder_vouched_for` now has such a list in the homes.
