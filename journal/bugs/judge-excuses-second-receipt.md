# The judge excused a second receipt in every world

**Found by** the independent check of changed tests.

**How it showed.** By reading. A round trip that was logged twice passed if its second receipt said `snapshot_lost`, even in a world whose directory lost nothing.

**Cause.** The judge took any `wipe` of a directory replica that the lab reported as a reason for that. The lab reports one for each replica at the end of every run, when it brings them back to read the log.

**Fix.** The judge reads the world's own events instead.

**Test.** `a_proved_receipt_may_give_way_to_one_without_its_snapshot_unless_she_was_told_proved` now ends each run as the lab does.

**Cost.** None.
