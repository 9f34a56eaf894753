# The manual left a byte out of what is signed

Found by the independent test of 0.5.0's audits. Cases: `audit/signed-bytes-misdescribed`.

**How it showed.** A sound signature failed over the bytes that the manual gave.

**Cause.** The encoding puts a length before the hash.

**Fix.** The manual says so. Stored signatures are unchanged.

**Test.** `a_signature_is_over_the_bytes_that_the_manual_gives` in `cli/tests/log/counting.rs`.
