# A node waited for its standard error

Case: `members/hung-log-file-keeps-the-lead`. The independent test of changes of members found it.

**How it showed.** A leader logged to a file on its own hung disk, blocked on the line that announces the hand-over, and kept the lead. Any node, and the proxy, stopped so at a pipe that nobody read.

**Cause.** Each line was written by the thread that made it.

**Fix.** One thread writes standard error (`alibi_base::stderr`). A log line never waits. A command's remark waits for its turn, so that it keeps its order with standard output, unless a write has stalled for 2 s.
Past 1 MiB the oldest lines are dropped and counted. A command waits for its last lines without limit; a node that fails, and any panic, waits up to 2 s, since it must end to be started again.

**Not taken.** Logging after the hand-over mends one line of many. A queue that drops the newest lines loses the one that says why a node ended.

**Tests.** `cli/tests/stderr.rs`.

**Cost.** A thread. A signal that ends the process loses the lines that are still waiting.
