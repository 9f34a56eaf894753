# `post FILE < message` dropped the message

Case: `input/post-drops-message-on-input`. The independent test of 0.7.0's input found it.

**How it showed.** It exited 0, and the editor got an empty message.

**Cause.** Only `send` looked for an unread file on standard input.

**Fix.** `post` and `desk reply` use that guard. Pipes [came later](post-drops-piped-message.md).

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** None.
