# Every write failed at a bucket that calls its empty answers HTML

**Found by** the independent test of the new rules for stores.

**It showed** behind a proxy that added that type to the answer to a write.

**Cause.** The new check of answers refused the type, even with no body.

**Fix.** An empty answer passes with any type if it has a tag, or status 204.

**Tests.** `a_write_is_taken_whatever_type_its_empty_answer_has`.
