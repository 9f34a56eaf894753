# `echo news | alibi post FILE` dropped the message

**Found by** reading the guard for files on standard input, and then reproduced.

**It showed** as exit 0, and an item with no message. `desk reply` had the same fault.

**Cause.** No pipe counted, since it may be feeding a loop around the command.

**Fix.** A loop's pipe is also the input of the shell that runs the loop, which `/proc` shows. Any other pipe or socket was made for this command. If that has bytes within a second, the command refuses before it seals anything. Nothing is ever read from it.

**Test.** `a_pipe_into_post_is_never_dropped_and_a_scripts_own_input_is_left_alone`.

**Cost.** A program that gives `post` a pipe, and neither writes to it nor closes it, waits a second. A script that ends by `exec`ing `post`, with its own piped input unread, needs `</dev/null`.

**Limits.** A pipe that is silent for a second passes. So does one behind a wrapper such as `timeout`, `sudo` or `ssh`, or a here-document in `dash`, each of which looks like a loop's. `post` then says that standard input is not sent. At first it said so only if no message was given, which the independent test of this fix found.
These stayed open, as the former test "post refuses a pipe that is slow to begin" and the former test "post refuses a pipe behind a wrapper".

**Options.** Refusing every pipe that has bytes breaks `ls | while read f; do alibi post "$f"; done`. Reading it as the message would send the rest of that list. Waiting for its end hangs under a program that keeps it open.

**Later.** [The guessing was removed](../no-guessing.md), and loops now say that their input is not meant.

**Since then.** Both are mended. See `input_that_no_argument_names_is_refused_whoever_gave_it_unless_she_says_that_it_is_not_meant`.
