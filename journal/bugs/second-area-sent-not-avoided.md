# A second area was sent, and not avoided

Case: `input/second-area-sent-not-avoided`. The independent test of 0.7.0's input found it.

**How it showed.** With `--never-area zones/*.geojson`, `post` and `send-file` sent the second file as content, and called it Proved.

**Cause.** Only `send` looked for the rest of an option among its arguments.

**Fix.** All three use one guard. A path that follows an area is refused if it is JSON or has that area's ending. One that follows a list is refused if it names a country. `desk reply` refuses a text that names a file, and `post -m` takes a text that begins with a hyphen unless it looks like an option.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`.

**Cost.** To send such a path, she puts `--` before it.
