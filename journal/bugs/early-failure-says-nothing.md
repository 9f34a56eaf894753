# A command that failed or was stopped early did not say what became of the message

Found by the independent test of 0.6.0's clients and connectors. Cases: `read-only-home-says-nothing`, `ctrl-c-while-connecting-no-json`.

**How it showed.** From a read-only home, `send` and `send-file` exited 1 without `nothing was sent`. Ctrl-C while `send-file --json` or `doctor --json` waited for a circuit ended it with no object.

**Cause.** Only a running client's refusal carried those words, and only a command that had begun to listen for signals printed anything.

**Fix.** `send` adds the words to any failure while its delivery is `not_sent`, and `send-file` to any before it has a circuit. For all three commands, a thread takes each signal that nothing listens for, prints the object and exits 1.
That also covers the reading of standard input, the hashing of a large file and the search through a landmark. Listening earlier in each command was passed over, since those three block.

The independent test of that found that a full output pipe then kept the command from ending (`stalled-output-ignores-kill`), and that the earliest objects lacked `delivery`. The signal now ends it after 2 s, and the field is noted first.
The next test found the same once a command has sent, as in 0.5.0 (`stalled-output-after-sending-ignores-kill`), so a signal that is listened for ends the process 25 s later, where a close waits at most 17. `a_command_that_has_sent_ends_although_its_reader_has_stalled` shows it.
The check of clients' records once saw `delivery` as `unknown` beside `nothing was sent`, in a race with the start of sending. The last words now set it. That race has no test.

**Tests.** `a_failure_before_the_client_runs_says_that_nothing_was_sent` and `a_command_that_is_stopped_before_it_has_a_circuit_prints_its_object_unless_its_reader_has_stalled`. Each fails without the fix.

**Cost.** One thread. Such a command now exits 1, where the signal ended it.
