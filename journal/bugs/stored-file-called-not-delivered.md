# A stored file was called not delivered

Case: `clients/stored-file-called-not-delivered`. The independent test of 0.7.0's clients found it.

**How it showed.** Her link failed as the inbox stored the file, and `send-file` said that it was not delivered yet.

**Cause.** Every failure had those words.

**Fix.** Once all that the inbox lacks has been handed to the stream, it says that the file may have arrived.

**Test.** `a_file_whose_last_answer_never_came_may_have_arrived`, in `cli/tests/transfer/bureaus.rs`.

**Cost.** None.
