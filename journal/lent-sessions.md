# Lending a session to a command

This was [taken out](bugs/restart-fails-confirmed-send.md) after 0.7.0.

**Problem.** A new `send` takes three round trips: the opening, the message, and the claim. While `alibi app` runs, it should take two.

The first guess was that the app need only keep a circuit warm. That gains nothing. The create already shares its round trip with the session's opening, and no payload may leave before the opening is saved.
So two round trips need a session that is open before the command starts. An audit fails for an open session, since it cannot tell that from one whose last receipts were lost.

| Option | Cost |
|---|---|
| Keep a session open while the app runs | Every audit of its story fails meanwhile, and for good after a power cut. The app cannot know her next story. Not built. |
| Open one for the next command as each ends | The same |
| **Keep a command's session for 10 s** | The first `send` still takes three. An audit in those 10 s fails, and passes afterwards. |

An item's session names the item, and a circuit's context names its session. So an upload cannot borrow, and starts as it did.

A client is lent whole, to one command at a time. Sharing one among commands would need a way to take back one command's offers at Ctrl-C, and the client can only be hushed as a whole.

From Sydney to Paris on the demo, with an RTT of 235 ms and a service that takes 300 ms. Medians of 15 sends and 5 `replies`, twice each, with a development build:

| | Alone | Borrowed, at first | Borrowed, with `await_receipts` |
|---|---|---|---|
| `send` | 1,078 ms (3.3 RTTs and the service) | 810 ms | 805 ms (2.15 RTTs and the service) |
| `replies` | 1,730 ms | 2,320 ms, and the first 3,300 ms | 980 ms, and the first 1,730 ms |

At first borrowing made `replies` slower. A closing client sends its claims at once. A lent one never closes, so it let a stream's claims gather for 1.8 s. The app now tells it that the command is waiting.

300 sends under three stories, 12 at a time, beside 30 that were killed or interrupted, used 16 sessions. All 300 exited 0, each receipt had its own story, and the audit passed 12 s later with the app still running.

## What a later test found

Sends to 150 stories in a row left 150 clients waiting. Each follows every other's ledger, so the app had 11,930 files open, where 1,024 is the usual limit. It now keeps 16.
Four were tried first. Four senders with six sets of terms then often found none: 2,048 sends and 138 items took 1,129 sessions.

A `send` exits 0, the app is killed a second later, and the story's audit fails for good, also after the app has started again.
The app could sign the count as it puts the client back, and leave it on disk for the next start. It would have to take that back, durably, before the next payload.
A copy of her home from those seconds would then still hold a count that is too low, and could hide the round trips after it. A false failure is safer than that, so it was not built.
The count now waits [in memory](counts-that-outlive-a-kill.md), and an audit waits for it.
