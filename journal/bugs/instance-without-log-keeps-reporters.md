# An instance that could not reach the log kept its reporters

Case: `record/instance-without-log-keeps-reporters`.

**Found by** the independent check of 0.7.0's clients' records under faults.

**It showed** as "the log did not answer", beside a sound instance.

**Cause.** An instance advised reporters to leave only for its inbox or for lost packets.

**Fix.** A call to the log that takes over a second starts trials. The instance is ailing while no shard saves, and each has a replica that does not answer. A client who leaves also closes her idle circuits there, which would have carried her receipts.

**Tests.** `an_instance_advises_reporters_to_leave_for_as_long_as_it_cannot_reach_the_log`.

**Cost.** While the whole log is down, a client tries up to four instances.
