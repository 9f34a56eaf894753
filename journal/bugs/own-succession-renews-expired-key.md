# A former operator gave himself a fresh key of the log

**Found by** the independent test of the new history of keys.

**It showed** when he changed the keys on his own copy of the network, a month after he was shut out and just after a routine change of the real keys. An editor's audit of his forged log passed.

**Cause.** The keys of an overruled succession got the latest last day of any retired key.

**Fix.** They get that of the log's key which went with the operator's key that signed the succession. One that names a listed key of the log is passed over, since it would put the two lists out of step.

**Tests.** `successions_lead_on_only_from_the_last_key_that_a_file_lists`.
