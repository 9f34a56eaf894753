# A revoked bureau answered unchecked

**Found by** the independent test of [the check by third clocks](both-ends-stop.md). No release had it.

**How it showed.** A bureau was revoked while its machine and hers were paused for 36 s. Twenty later receipts were Proved on the snapshot from before.

**Cause.** The replicas refuse a revoked node their clocks, and it took that for their being out of reach.

**Fix.** A refusal shows that a replica is in reach. While a majority is, answers wait for a check, so nothing proves.

**Test.** `an_endpoint_that_the_replicas_refuse_never_answers_unchecked`.

**Cost.** A replica that is catching up refuses too, so nothing proves through an unsteady bureau while a majority needs that one.

**Passed over.** Telling the clock to anybody would give strangers a call at the directory.
