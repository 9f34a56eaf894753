# A stray word was sent in place of the note

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/send-ignores-piped-message`.

**How it showed.** `send --never RU, BY < note` sent the word BY under never RU, and exited 0. `send -` sent a dash.

**Cause.** Any argument was the message, whatever stood before it or on standard input.

**Fix.** `-` reads standard input. A message is refused if it may be the rest of the list just before it, or if an unread file is on standard input. `--` before it says that it is meant.

**Test.** `cli/tests/typing.rs`.

Refusing whenever a pipe has data was passed over: it would break every `... | while read line; do alibi send "$line"; done`. So `cat note | alibi send --story harbour strike` still sends `strike`, as typed.

The independent test of this fix found more stray words (`input/stray-word-beside-pipe`): a second file after `--never-area`, and an ambiguous name. Both are refused, as is any single word just after a policy's option while a pipe has data.

A second independent test found that a note half a second late, or a stray name of two words, got past that (`input/slow-pipe-sends-stray-word`). So any message just after a list or an area is refused unless the pipe has ended empty. Timing can only turn a send into a refusal. **Cost.** Under `ssh`, or in a loop, such a command needs `--`.
