# An item that waited for days could never be Proved

**Found by** reading the log's limits.

**It showed** only in the code. The log counts 1,000 attempts, and the outbox made one every 30 s at a full inbox, or every 10 minutes for a story with no editor.

**Cause.** Each look for an editor or an inbox was a session that named the item.

**Fix.** After ten attempts, the next is made only once a session that names no item has found an editor, and an inbox that would store a message.

**Tests.** `an_item_that_waits_for_long_does_not_use_up_the_attempts_that_can_be_counted`.

**Cost.** One more session for each later attempt.

**Left.** An inbox with room for a message but not for the item still uses up attempts. The limit stays, since it bounds what one reporter can make the witnesses keep.
