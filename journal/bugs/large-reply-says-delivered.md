# An answer that was too large counted as delivery

Found by the independent test of 0.6.0's clients and connectors. Case: `client/large-reply-says-delivered`.

**How it showed.** A plain service wrote 70,000 bytes and closed without reading. `send` said delivered.

**Cause.** The endpoint looked for the reset that shows an unread message only after an answer that fitted.

**Fix.** It reads every answer to its end, and then looks. Past 64 MiB or the service's time, the fate is unknown.

**Test.** `an_answer_that_is_too_large_is_no_sign_that_the_message_was_read`, which failed first.

**Cost.** The error for such an answer comes when it ends.
