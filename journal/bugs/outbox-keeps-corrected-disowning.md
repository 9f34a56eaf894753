# The outbox kept a disowning that had been corrected

The independent test of the fixes to proofs and certificates found it.

**How it showed.** After the operator had corrected a disowning's day, her outbox still said that the item's content was not Proved.

**Cause.** [The mend before](resumed-file-ignores-disowning.md) overwrote the item's facts.

**Fix.** The entry keeps the facts from before. They return once the log shows every attempt, and none that exposed content.

**Test.** The end of `a_sender_learns_that_an_anchor_which_timed_her_item_or_an_earlier_attempt_is_disowned`.

**Cost.** One more round trip for such an item.
