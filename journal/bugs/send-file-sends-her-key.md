# `send-file` sent her secret key

Case: `clients/send-file-sends-her-key`. The independent test of 0.7.0's clients found it.

**How it showed.** Given the key as its only path, it stored it unsealed in the inbox.

**Cause.** A lone path did not pass the code that walks folders, which had the check.

**Fix.** [One guard](post-sends-copy-of-her-key.md) reads all that is sent.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** None.
