# After new witnesses were founded, no file got its verdict

Case: `core/new-witnesses-stop-files`. The independent test of 0.7.0 that recorded its clients found it.

**How it showed.** The operator gave `network.toml` to every replica, as she was told. Each file was then stored, and reported as perhaps Unproved.

**Cause.** An endpoint asks the witnesses about earlier attempts, and knew only those of its own file.

**Fix.** A shard's answer to an opening names its witnesses, and the endpoint takes a newer set.

**Test.** `an_endpoint_learns_of_new_witnesses_from_the_log`, in `nodes/log/src/submitter/tests.rs`.

**Cost.** Some hundreds of bytes in each such answer.
