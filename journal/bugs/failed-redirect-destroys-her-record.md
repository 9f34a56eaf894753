# Her record was destroyed although she had not asked for that

Case: `history/failed-redirect-destroys-her-record`, and her page in Chromium. The independent tests of 0.9.0 found it.

**How it showed.** An `outbox --bureau` that could not connect took her record and certificate. So did Remove on a copy that stayed.

**Cause.** A record was deleted before each new attempt, since its certificate would not count that. The page had one call for a copy and for a record.

**Fix.** A new attempt only has the log asked again. A certificate that shows something which its successor does not is kept beside it. The page removes a copy by a call of its own.

**Test.** `her_record_goes_only_when_she_asks_and_then_for_good` and `an_item_that_goes_again_keeps_its_certificate_until_one_counts_that_attempt`.
