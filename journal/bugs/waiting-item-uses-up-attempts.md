# An item that waited for days could never be Proved

**Found by** reading the log's limits.

**It showed** only in the code. The log counts 1,000 attempts, and the outbox made one every 30 s at a full inbox, or every 10 minutes for a story with no editor.

**Cause.** Each look for an editor or an inbox was a session that named the item.

**Fix.** After ten attempts, the next is made only once a session that names no item has found an editor, and an inbox that would store a message.

**Tests.** `an_item_that_waits_for_long_does_not_use_up_the_attempts_that_can_be_counted`.

**Cost.** One more session for each later attempt.

**A nearly full inbox** has room for a message but not for the item, and still used them up in eight hours. So after 60 attempts, whatever failed them, each waits 30 s longer than the last. The thousandth then comes after 153 days. `--resume` and **Try now** end a wait. The test is `an_item_that_keeps_failing_at_a_sound_inbox_rests_until_she_resumes_it`.
After a day of failures, an item can thus go 40 minutes later than it could have. Asking the inbox for room was dropped on paper: it needs a new question, and mends only one cause.

**Left.** The limit stays, since it bounds what one reporter can make the witnesses keep.
