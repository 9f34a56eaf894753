# A shard that lagged only on credentials passed its trials

**Found by** reading [an earlier mend](shard-without-directory-keeps-runs.md).

**How it showed.** `status` passed, and endpoints kept returning to a shard that refused a reporter's runs.

**Cause.** Those trials had no credential.

**Fix.** They carry that of the reporter whom the shard last refused so, until it takes that.

**Test.** `a_shard_that_lags_only_on_a_credential_fails_its_trials_until_it_takes_that`.

**Cost.** It shows only once a reporter has been refused.
