# A page of status 200 passed for a bucket's answer

Cases: `archive/bucket-page-makes-reply-removed`, `archive/bucket-page-stops-inbox`.

**Found by** the independent tests of 0.9.0.

**It showed** when the web server before one of an inbox's three stores showed a page about maintenance. Every name seemed removed, so replies were refused and posts never ended.

**Cause.** The S3 library goes by the status alone. Reading found two more of the kind: a page with an `ETag` passed for a write that was done, and any page made two stores pass for one.

**Fix.** One layer under the library passes on a success or a 404 only in the form that S3 gives it (`infra/stores/src/answers.rs`). A note in a bucket must also be empty.

**Tests.** `a_page_in_a_buckets_place_shows_nothing_and_does_nothing`, `a_page_in_a_buckets_place_is_no_note_of_removal_no_copy_and_no_alias`.
