# A tutorial that a test can run on a machine that stalls

The tutorial must end in a Proved item, and its test must never fail at random. But a proof is a limit of time, and a test machine can stall for longer than any country allows.

| Option | Why not |
|---|---|
| Build on `demo --keep` | The reader would learn none of the operator's commands, and the demo's routes have less time to spare than loopback's 141 ms to New Zealand. |
| `alibi send`, with retries in the test | The test would no longer run what the page says, and the story's audit fails for the late try. |
| `post` and `audit` with `--accept-proved-content` (chosen) | It costs the reader one flag. A late piece goes again under a fresh key, so a stall changes the counts and never the verdict. |

The test compares each shown line with what was printed, and lets any word with a digit vary. The exit codes and the words `all content Proved` carry the assertion.

## Under stalls

A script stopped the test's processes with SIGSTOP, with seven runs at once on four cores.

| Stalls | Passed |
|---|---|
| First draft: up to 12 of 0.3 to 2 s, of all processes or of three | 23 of 24 |
| Final page: the same, of three processes | 10 of 10 |
| Final page: up to 25 of 0.2 to 1.2 s, aimed at the upload | 25 of 25. In 24 of them, one to five round trips were Unproved. |

The first draft also showed a refusal, `send --never France`. Under stalls it once said `no planner answers`, which is true but is not the reason that the page showed.
That step is gone. The audit that fails for France teaches the same, and depends on no timeout.

Random stalls seldom hit the few milliseconds in which payload is in flight. Only the aimed ones were seen to reach the path that the flag exists for.
