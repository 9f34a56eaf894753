# A bucket behind a slow link could not be read

Case: `access/slow-buckets-unreadable-untold`. The independent test of 0.7.0's archive found it.

**How it showed.** At 60 kB/s no dropped segment could be read. The audit pointed to `status`, which passed.

**Cause.** A read ended at a fixed time, however steadily its bytes came, and one that timed out was reported to nobody.

**Fix.** That time is how long a bucket may be silent. An object that no store gave is reported to the leader, which reads it and tells `status` of a failure.

**Test.** `a_bucket_is_read_for_as_long_as_its_bytes_keep_coming`, in `infra/stores/src/store.rs`.

**Cost.** A reader stays with a store that is slow, although another may be quick.
