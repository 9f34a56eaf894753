# An edited header exited 2, or took a minute

Found by the independent test of 0.5.0's audits. Cases: `audit/edited-bundle-exit-and-time`.

**How it showed.** An added field made `verify` exit 2, and a policy of 500,000 areas took it 52 s. Capitals in the seal went unnoticed.

**Cause.** A header that did not parse was bad input, and its policy was not checked.

**Fix.** A first line that claims to be a header and is not one fails, as does a policy past its limits, or a seal not written as it was sealed.

**Test.** `an_edited_header_or_seal_fails_quickly_and_prints_no_escape` in `cli/tests/log/counting.rs`. `tampering.rs` expected exit 2 for a changed format number, and expects 1, as the manual says of every field.
