# A restore replaced a working shard on a busy machine

This is open. **Found by** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_the_witnesses_have_seen`, which failed once at a load of 150.

**It showed** as `restore --group log-0` exiting 0, while only the operator was cut off from that shard.

**Likely cause,** from reading. `hear` asks each bureau once to try saving. No answer, or one try that is too slow, counts as a shard that is down.
No mend was tried, and the test is unchanged. The restore could ask again for longer, and watch the shard's register as it does the directory's.
