# A backup's old note of a removal made a restore leave out a stored item

**Found by** the independent test of the new rules for stores.

**It showed** when an inbox that had lost its only disk took a removed item again, under its first name. Every later restore left it out, and `status` passed.

**Cause.** A backup never dropped its note of a removal.

**Fix.** A note counts for nothing, and the next backup drops it, once the stores have a copy and know of no removal.

**Tests.** `a_removed_item_that_empty_stores_have_taken_again_is_restored_like_any_other`.
