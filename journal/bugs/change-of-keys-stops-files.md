# After a change of keys no file could be sent until the log restarted

Case: `operator/change-of-keys-stops-files`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** Reporters were told that too few witnesses answered, and `status` passed.

**Cause.** A witness rereads `network.toml` at once, and a replica reads its signing key only at its start. A voter could write its register without that key, but could not note an attempt.

**Fix.** One function decides both. A barred replica can therefore no longer note attempts either.

**Test.** `a_voter_notes_attempts_under_a_signing_key_that_has_been_changed_unless_it_is_barred`, in `infra/witness/tests/sets.rs`.

**Cost.** None.
