# With `uploads/` lost, a file that had Unproved bytes exited 0

Case: `sender/lost-uploads-exits-0`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as exit 0 and no bytes counted, after an attempt in which 14 kB went Unproved.

**Cause.** What the inbox held was taken for the most that could have left, but Unproved bytes are mostly those that never arrive.

**Fix.** Her record of an upload has a random tag, and the inbox says under which tag the upload began. If that is another, the whole file counts as unknown, she is told that a record is lost, and the command exits 1. The inbox notes the first tag in `begun/` before it asks for any piece, and keeps it when the upload is deleted, abandoned or stored.

**Tests.** `an_upload_that_began_under_a_lost_record_is_unknown_although_nothing_arrived`, `an_upload_names_every_attempt_although_its_pieces_are_lost`, `a_stored_file_is_told_of_although_her_record_cannot_be_written_or_is_lost`.

**Cost.** A new version of the upload's mark. Nobody knows how often a lost attempt repeated its bytes, so no bound is printed for it. The inbox keeps a small file for each upload, for good. If its whole folder is lost too, neither side has anything left that could show the attempt; its receipts do.

**Passed over.** Having the inbox say only that the upload had begun. Her own first offer, with its answer lost, would look the same.
