# An opening that came after the next attempt

## The problem

Once in 368 commands of `stored.py`, `send-file` exited 0 and counted no earlier attempt, while the story's audit failed for a session with no closing count.
That session was the try before, which had been killed. If any of its payload had left, exit 0 was a wrong answer.

## What the disks showed

The first guess was that the shard had committed the opening, and that the witnesses had never noted it. That was wrong: all four had it. The times of the files and the logs gave the order.

| Second | Event |
|---|---|
| 36.65 | The first try starts. Its shard has just restarted, and has no leader until 37.14. |
| 37.20 | It is killed. |
| 37.25 | The second try sends, in a session that the other shard has saved. |
| 37.32 | It exits 0. A quorum of the witnesses has named no other session. |
| 37.35 | The witnesses write the file of this item's mark once more. |

So the endpoint went on offering the first opening after its client had died. That client never heard "saved", and could send no payload. Exit 0 was true, and so was the audit, which cannot tell what an unclosed session sent.

## Options

| Option, not built | Why it lost |
|---|---|
| Note the attempt before the opening's commit | Both came late here. And an attempt that is noted but never committed looks like one that the log has lost, for good. |
| Always ask every shard | No shard had it yet either, as far as the disks show. A dead shard would again fail every file. |
| Have the endpoint drop a dead client's opening | It cannot tell in 150 ms that she is dead, and a packet can be late in any case. |

No rule can make exit 0 answer for a record that arrives later. The check asked for more than is promised.

## The check that replaces it

With `--log-level debug` the client names a session just before its first payload leaves. That is a record which no witness, shard or home can lose.
After exit 0, exactly those sessions must have receipts, and the command must have counted each. The audit must pass, or fail only for unclosed sessions that are not among them, at most one for each try that sent nothing.

Her next command now [closes such a session](counts-that-outlive-a-kill.md).
