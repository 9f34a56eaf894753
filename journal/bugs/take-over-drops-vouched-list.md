# A take-over while the directory is down drops `vouched.list`

**Found by** the independent test of the new history of keys. **Still open,** with no test.

**It showed** when the folder was lost while the directory was down. Each step exited 0, and honest exports from before the earlier change of keys then failed.

**Cause.** A list that no replica gives counts as empty, and the new one replaces the old everywhere.

**What would mend it.** Refusing would also refuse every network whose last change was made by 0.9.0, which has no list. Joining the lists wherever one replaces another would mend it, and was not tried. The runbook now has her copy the list first.
