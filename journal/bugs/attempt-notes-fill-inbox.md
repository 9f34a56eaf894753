# Notes of attempts could fill the inbox's disk

Found by the independent test of [the fix that added them](old-upload-record-exits-0.md). Case: `attempt-notes-fill-inbox`.

**How it showed.** A reporter's program asked for the attempts at 1,500 made-up uploads. Their notes took the last 4 MB, which is kept for messages, and another reporter's message failed.

**Cause.** A note was written before the offer, and so before any check of room.

**Fix.** An upload's first note passes the same check as an empty upload.

**Test.** The end of `uploads_under_way_are_promised_no_more_room_than_the_disk_has`, which fails without the fix.

**Cost.** On a disk with no room, a file that 0.5.0 stored is refused too, if she sends it again.
