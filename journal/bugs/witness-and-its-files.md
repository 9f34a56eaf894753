# One failed read silenced a witness, and a lost file did not

Found by the independent tests of 0.9.0 (`replicas/read-error-silences-witness-for-good`), and by reading.

**How it showed.** After one I/O error a witness answered nobody until it was restarted. One that had lost `pledge`, or its notes with their length, started as if it had never had them.

**Cause.** The error was kept for the life of the process. A disk of an earlier release lacks those files, so none was required.

**Fix.** It answers again once the whole file reads. A mark says that the files have been made, and from then on none may be missing.

**Test.** `it_answers_again_once_its_file_reads_whole` and `files_that_it_has_had_are_missed`, in `infra/witness`.
