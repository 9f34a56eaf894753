# `send` said delivered of a message that no service had

Cases: `client/delivered-to-nobody`, `review/10-closed-unread-is-delivered`.

**Found by** the independent test of 0.5.0's client, and the independent review of 0.5.0's code.

**It showed** as exit 0 for 40 of 40 messages, with the inbox down behind a TCP forwarder.

**Cause.** The endpoint took an orderly end of the connection for a reply, even an empty one.

**Fix.** Only an answer is evidence. A plain service that closes with none gives `Failure::Unanswered`, and she is told that the message may have arrived. Nor does an answer count if the message then draws a reset, as from a server that says "busy" and closes unread.

**Tests.** `an_orderly_end_with_no_answer_is_not_a_reply`, `the_answer_of_a_service_that_closes_without_reading_is_not_a_reply`, `send_says_delivered_once_a_service_has_answered_and_not_before`.

**Cost.** A plain service that answers nothing still gets each message, but `send` exits 1 until it answers a byte.

**Passed over.** Only waiting until the message is acknowledged, or the socket has an error. A forwarder's kernel acknowledges what it never passes on, and one that shuts down before it closes sends no reset, so on the wire it is the same as a service that reads and says nothing.
