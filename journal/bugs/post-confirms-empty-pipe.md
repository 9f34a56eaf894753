# `post` confirmed an empty pipe

Case: `input/post-confirms-empty-pipe`. The independent test of 0.7.0's input found it.

**How it showed.** A failed `gpg`, piped into `post`, gave the editor a certified file of no bytes.

**Cause.** Only `send-file` had the check.

**Fix.** Sealing refuses a pipe that gave nothing, for items and replies.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** None.
