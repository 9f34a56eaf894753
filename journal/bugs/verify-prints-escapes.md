# A forged bundle wrote escapes to the terminal

Found by the independent test of 0.5.0's audits. Cases: `audit/verify-prints-escapes`.

**How it showed.** A field's name cleared the screen and printed "Audit passed."

**Cause.** One error quoted the file without the filter that the others had.

**Fix.** That error goes the same way as the others, stages are filtered too, and no remark of any command can hold a control character but a line end.

**Test.** `an_edited_header_or_seal_fails_quickly_and_prints_no_escape` in `cli/tests/log/counting.rs`.
