# A file that had gone waived was called Proved

Cases: `known/home-put-back-makes-waived-file-proved` and `items/unread-record-hides-waived-attempt`. The independent tests of 0.9.0 found it.

**How it showed.** She sent a file with everything waived. Her home was put back from a copy, or one read of it failed. The same file then exited 0, as all Proved.

**Cause.** A file's tag was random, and only her home had it. A record that could not be read was taken for none, and overwritten.

**Fix.** The tag follows from her secret key and the upload's terms, and is the same under every waiver. The log is always asked. A record that cannot be read fails the command. See [one verdict](../one-verdict.md).

**Test.** `a_file_that_went_with_a_waiver_is_never_proved_whatever_her_home_remembers`, and `an_attempt_that_the_log_and_the_witness_have_lost_spoils_its_upload_even_for_a_home_that_has_forgotten_it`.

**Cost.** A file's first attempt now needs every shard to answer, and waits 5 s for an endpoint that is down. Otherwise it is NOT KNOWN until she runs the command again.
