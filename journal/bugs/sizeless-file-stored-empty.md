# A file with no size was stored empty

Case: `clients/sizeless-file-stored-empty`. The independent test of 0.7.0's clients found it.

**How it showed.** `send-file /proc/cpuinfo` exited 0, and stored no bytes.

**Cause.** The size that the file system gave was believed.

**Fix.** A file that has a byte past its size is read as a pipe is.

**Test.** `a_file_whose_size_reads_as_nothing_is_sent_whole`, in `apps/client/src/app/transfer/contents.rs`.

**Cost.** None.
