# `--start-anywhere` used forbidden relays needlessly

The independent test of these mends of the client found it.

**How it showed.** Joins entered by a forbidden country although other relays worked. No release had this.

**Cause.** The option turned the filter off.

**Fix.** The filter yields only if it leaves no relay, or none of those answers.

**Test.** `her_consent_counts_only_once_no_other_relay_answers`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** None.
