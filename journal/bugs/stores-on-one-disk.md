# Two stores on one disk or server passed for two

No case. The manual had stated it as a limit, and the reading of 0.7.0's documents counted it as a loss.

**How it showed.** The replicas dropped what only one disk then had.

**Cause.** Marks showed that the stores were two, and nothing asked what they lay on.

**Fix.** Folders on one file system, and buckets at one host and port, count as one for a drop, and `status` says so. They do count as two if most replicas' own data is on that file system, since keeping those copies gains nothing. Two partitions of one disk, and two names of one server, cannot be told from two: neither a mount nor S3 says what it lies on.

**Test.** `two_folders_on_one_disk_apart_from_the_replicas_count_once_and_a_backup_has_what_they_hold`, in `cli/tests/log/archiving.rs`.

**Cost.** Such a network drops nothing until a store is moved. That includes two buckets of one cloud's region.
