# An audit passed on the part of a story that it read before a prune

Case: `restore/audit-passes-across-a-prune`.

**Found by** the independent tests of 0.9.0.

**It showed** when a prune came between two pages of one held segment.

**Cause.** Only a segment's first page had the record of a prune.

**Fix.** Every page has it.

**Test.** `a_page_from_the_middle_of_a_segment_has_the_record_of_a_prune`.
