# Python unpacked only part of a sent folder

The independent test of 0.7.0's clients and connectors found it.

**How it showed.** Python's `tarfile` gave 1 file of 4, with no error, if the 100th byte of a path was a slash. GNU tar gave all.

**Cause.** A header had no type. With a name that ends in a slash, old readers take that for a folder.

**Fix.** Such a header says that it is a plain file's. Others are unchanged, so that an archive keeps its hash, and with it its count of attempts.

**Test.** `no_header_of_an_archive_reads_as_a_folders`, in `apps/client/src/app/transfer/contents.rs`.

**Cost.** Such an archive is [read once more](upgrade-forgets-unproved-folder.md).
