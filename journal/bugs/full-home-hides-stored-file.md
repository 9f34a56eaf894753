# A file or a message was delivered, and she was not told so

Cases: `sender/full-home-hides-stored-file`, `sender/interrupted-send-forgets-delivery`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as only `cannot record what was sent` for a stored file, and as `may have been sent` after Ctrl-C, with the reply in hand.

**Cause.** Each command had a second way out, which skipped the code that says what is known.

**Fix.** Each has one. A record that cannot be settled is a warning, since the one on disk was written ahead. Ctrl-C stops the client, which ends every wait, and the outcome is told as usual.

**Tests.** `a_stored_file_is_told_of_although_her_record_cannot_be_written_or_is_lost`, `send_says_delivered_once_a_service_has_answered_and_not_before`.

**Cost.** None.
