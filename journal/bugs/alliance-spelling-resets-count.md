# Another spelling of an alliance reset a file's count

A later independent test of 0.7.0's clients found it.

**How it showed.** A file went partly Unproved under `--alliance five-eyes`. Under `"Five Eyes"` it had no earlier attempt, and exited 0.

**Cause.** The file's tag hashed the policy as typed, with its names and its order.

**Fix.** The tag hashes the policy with no names, and with its alliances and areas sorted. Where the tag of 0.7.0 differs, the attempts under that one are counted too.

**Test.** `an_attempt_counts_however_its_policy_was_typed_and_under_the_tag_that_a_release_gave_it`.

**Cost.** One more round trip at the end of such a file, which needs an upgraded endpoint. Such an upload that 0.7.0 began starts again.

**Left.** An attempt by 0.7.0 under another spelling cannot be found, since its tag is a hash of that spelling.
