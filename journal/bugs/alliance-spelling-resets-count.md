# Another spelling of an alliance reset a file's count

A later independent test of 0.7.0's clients found it.

**How it showed.** A file went partly Unproved under `--alliance five-eyes`. Under `"Five Eyes"` it had no earlier attempt, and exited 0.

**Cause.** The file's tag hashed the policy as typed, with its names and its order.

**Fix.** The tag hashes the policy with no names, and with its alliances and areas sorted. Where the tag of 0.7.0 differs, the attempts under that one are counted too.

**Test.** `an_attempt_counts_however_its_policy_was_typed_and_under_the_tag_that_a_release_gave_it`.

**Cost.** One more round trip at the end of such a file, which needs an upgraded endpoint. Such an upload that 0.7.0 began starts again.

**Another spelling under 0.7.0.** That attempt's tag is a hash of its spelling, and cannot be made again. But her home has a record under each tag, and an upload's id follows from its tag and its file. So the inbox is asked which of those ids it knows, and those tags are counted and kept. The same test shows it.
This costs some false failures: under a policy with an alliance or an area, an attempt by 0.7.0 at the same file counts even if its policy or story was truly another.
Trying likely spellings and orders was dropped on paper, since an alliance's name is free text.

**Several tags.** A review of that mend found that each tag's count overwrote the one before, so `send-file` could exit 0 after an Unproved attempt. The counts are now added. The test is `the_attempts_under_every_earlier_tag_count`.

**Left.** Such an attempt is not found if the file had another name, or her home or this inbox has no record of it. Nothing then ties its tag to the file. To count every old tag would fail all her files for one Unproved round trip.
