# An upload went on, sealed to an editor who had lost the story

**Found by** the independent test of the mends to items and replies.

**It showed** after 35 s offline, early in an upload.

**Cause.** Our first mend asked for the editors again only after a stream had failed, and a stream outlives her being offline.

**Fix.** Only the cover lets anyone open an item, and it comes last. It is held back until the inbox has all before it, and the editors have been asked for again. So no kind of break needs detecting.

**Tests.** `an_item_is_sealed_afresh_when_its_editors_change_during_a_break`.

**Cost.** One more round trip for a small item, and two for a large one.
