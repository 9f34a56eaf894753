# Installing and upgrading by the manual

The program was commit 9d427fc2, from `cargo install --git`. As the user `nobody`, outside any checkout, it ran the demo and every command of the tutorial.

## The upgrade

The released 0.6.0 made a network on loopback: three directory replicas, two shards of three, two landmarks, a bureau with an inbox, six volunteers, two editors and six reporters.

**The written steps left the bureau down.** They gave the new `network.toml` to the replicas, and said "Nobody else needs it".
An endpoint exits at once if its file names no witnesses. The last line of `add-witnesses` left the endpoints out too. No test had noticed.
The steps were also in three lists that pointed at each other. They are now one list, which gives the file to each of the operator's nodes.

A second network was upgraded in that way, once, without systemd:

| From 0.6.0 | Afterwards |
|---|---|
| 187 exported receipts | The same, field for field |
| A hold, and the inbox's messages and file | The same; the inbox by SHA-256 |
| A bundle, an editor's folder and an unused invitation | Each works. |
| A revoked reporter and a revoked editor | Both are refused. |
| A session that ended while the log was dead | `doctor` saves the rest, and its audit passes. |
| A half-sent file of 12 MB | It is stored, with its hash checked. 2,048 bytes went Unproved on the busy machine, so the command exited 1. |
| A 0.6.0 proxy that still ran on a home | The new `send` works beside it. The proxy refuses connections, and wrongly blames her position. Once it is stopped, the new `doctor` closes its session, and the audit passes. |

`post` and `desk fetch` then carried a file unchanged.
"Going back" on the first network gave a healthy 0.6.0 that proved a new message, with the hold and the story's 70 earlier receipts. That day's audit fails, as after any restore.

## Fuzzing

No target failed under libFuzzer. The twelve that had never run under it got a minute each, from 77,788 runs (`ledger`) to 1,996,404 (`loan`). The other 21 got 20 s each.
A relay's list of addresses had no target. One that was written for it passed 201,064 runs. A standing count is read by `SignedClaim::restore`, as the outbox's runs are, and has no target of its own.
