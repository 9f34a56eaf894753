# With her home put back from a copy, a file that had Unproved bytes exited 0

**Found by** the independent test of the clients and connectors. Case: `old-upload-record-exits-0`.

**It showed** as exit 0 and no Unproved bytes, after an attempt that met a detour, once her home had gone back to a copy from between the first attempt and that one.

**Cause.** [The tag](lost-uploads-exits-0.md) named her record, which the copy had too, and the inbox kept only the first.

**Fix.** Each attempt has a tag. Her record lists those that it counts, and the inbox notes each on disk before she sends a piece. With every offer she asks for the inbox's list, and exits 0 only if it has this attempt and none that her record lacks.
A copy that was made during an attempt names it, but has bytes with no verdict, so it exits 1 too.

**Tests.** `a_record_from_before_a_later_attempt_is_seen_to_lack_it`, `an_upload_names_every_attempt_although_its_pieces_are_lost`.

**Cost.** One sync at the inbox for each attempt, and no more round trips. An inbox that cannot write refuses even a file that it has. After 2,048 attempts at one file, each counts as if a record were lost.

**Passed over.** Naming only the attempt before. One that was noted, and killed before it heard the answer, would hide that for good.

**Still open.** With several bureaus, [the next attempt may go to another](lost-record-at-another-bureau.md).
