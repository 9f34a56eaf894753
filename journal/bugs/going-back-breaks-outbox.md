# Release 0.7.0 could not read a disowned item

**Found by** the independent test of the operator's tools. No release had this.

**It showed** after going back: `outbox` exited 1 at every run, and never tended that item.

**Cause.** Its facts from before the disowning were a new field of its entry, and 0.7.0 refuses those.

**Fix.** They are a part of the item's state, where that release ignores what it does not know.

**Test.** `a_disowned_items_entry_has_only_the_fields_that_release_0_7_reads`.

**Cost.** None.
