# Keys leave after saving

This replaces [the attempts at the witnesses](attempts-at-the-witnesses.md), and reverses one choice in [a key for each piece](a-key-for-each-piece.md).

## The problem

A piece's key left on the client's own verdict. So a round trip with no receipt might have carried readable content, and a certificate had to show that it had every receipt of every attempt.
That took five memories: the witnesses' lists, the inboxes' notes, each session's name for the one before it, her home, and the bytes that the inbox held. Each could be lost, and 0.8.0 listed ten known issues on them.
The commonest harm was the simplest. One kill in mid-upload left no closing count, and so left the item NOT KNOWN for good.

## The rule

1. A key leaves only once the log has saved its piece's round trip as Proved. So every readable piece has had a receipt, whatever became of the sender.
2. A tag is a hash of a nonce, the story, the policy and a first day, and the log opens no session before that day. So a lost receipt of the item is a loss on record since that day.

The verdict then needs only the log, and that it is whole since the first day. An audit already checked that, so its checks moved to `nodes/log/src/shards/whole.rs`, and both use them.

## What it costs

`send-file` and `post` over the world of `tools/bench-transfer`: 40 ms, `echo` timing, development builds, 4 cores of a machine whose load was 28 to 70. The two builds ran in turns, three times.
The small cases have nine samples each, and the others three. A *run* is one signed record of claims in the log.

| | 0.8.0 | Now |
|---|---|---|
| A file of a few bytes | 0.64 to 0.78 s; 7 or 8 round trips in about 2 runs | 0.83 to 0.95 s; 7 in 7 runs |
| `post` of a short message | 0.79 to 0.96 s; 9 in 2 runs | 1.00 to 1.15 s; 9 in 9 runs |
| The same file again, which asks the log | 0.67 to 0.68 s; 5 round trips | 0.94 to 1.03 s; 4 |
| 1 MB | 1.08 to 1.34 s | 1.23 to 1.33 s |
| 20 MB | 3.69 to 3.94 s; 832 to 851 in 14 or 15 runs | 3.80 to 4.18 s; 844 to 854 in 54 to 56 runs |
| 20 MB at 0.5% loss | 5.46 to 5.63 s; about 10,200 in 249 to 266 runs | 5.74 to 6.64 s; about 10,100 in 258 to 273 runs |
| A fetch of three items | 0.51 to 0.67 s | 0.65 to 0.84 s |

So there are no more receipts, and a command takes about 0.2 s longer. Each question to the inbox is itself a keyed piece, and now waits for a claim to reach the log and come back.
A first pair of runs, under a load of 114, is left out of the table. It gave 3.9 and 7.8 s for 20 MB, with 0 and 10 round trips Unproved.

An upload now waits while the log is down, once 16 MB are without keys. It says so, and does not blame the inbox.
A count of attempts waits 5 s for a bureau that is listed and silent, or a replica that has just started, as an audit does.
An item that is sealed on the day of a loss is NOT KNOWN, even if it was sealed after that loss.

## Prompt claims

Claims gather for 1.6 s, to share a run. With keys waiting, each question to the inbox would take that long. On virtual time, with 100 pieces a second:

| Claims leave | Longest time from verdict to saving | Claims in a run |
|---|---|---|
| After 1.6 s, as before | 1,644 ms | 60 |
| At once if nothing is in flight, and otherwise after 50 ms if no run is on its way (chosen) | 94 ms | 5 |

A run for each piece was not built. Runs share the client's allowance of cells, so on a slow link they would queue behind each other. With one in flight, their size follows the log's pace.

## Other choices

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who checks that the log is whole | The replica or endpoint that counts the attempts, by the audit's own code. Questions share one check. | Each shard by itself, which would have been a second copy of those checks |
| A receipt that the log overrules | It still gives NOT all Proved, although its key no longer leaves. | Calling it harmless. That looks sound, but it is rare, and errs on the safe side as it is. |
| An old attempt that is whole, beside a new one that was killed | Proved. Only a session that freed keys early, or is under never-twice, needs every receipt. | NOT KNOWN for any item that mixes the two |
| Over 1,000 attempts | A shard counts 100,000 sessions and gaps, and reads on for the verdict. The outbox's resting is deleted. | Stopping at 1,000 |
| The policy in her statement | Its hash, since the log's word has it in full | The whole, which would not fit twice in 32 kB |
| The story in the tag | Its exact text | The form in which labels are compared, which may change, and would then void old tags |
| An item whose first day the log refuses | A new tag and id, unless some of it has left. Then it waits. | A new tag in any case, which would hide the earlier attempts |
| Her own attempt's anchors | The client gathers them from its circuits, so a first `post` needs no other shard. | Asking the log afterwards |
| Notes of fetched items from 0.8.0, which have no anchors | The log is asked once, when there first is a disowning. Until then they may have fallen. | Naming them all at every disowning |
| A desk that has seen more sessions than the log now has | It gives the log that number, and the verdict is NOT KNOWN. | Ignoring it. Each fetch would then have set the certificate aside as outdated. |

## Wrong guesses

- Leaving the desk's word at every bureau seemed to need only the desk. But an inbox refused that word for an item that it lacked, and the desk ignored the refusal. A test with two bureaus showed it. An inbox now refuses only if it has the item under another story.
- Lineage seemed to serve only certificates. It also kept an audit with `--from` from calling an item Proved whose first attempt lay earlier. The session's first day now does that.
