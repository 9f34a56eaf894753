# A certificate for each item

## The problem

An editor could not show that one file was Proved. Its evidence was every receipt of its sessions, which grows with the file and never mentions it.

## The design

Two signatures, tied by the item's tag. The sender signs the tag with a hash of her list of files. The log signs the tag with its count over all attempts,
by [the same rule as `send-file`](attempts-at-the-witnesses.md). Any replica gives that word, after it has asked the witnesses and the shards.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who adds up the attempts | A replica of the log | The editor, from an audit. A stranger would have to trust her to have left none out. |
| What stands for the receipts | For each stage, the Proved round trip that was slowest in it | Each stage's worst time, joined into one round trip. Under never-twice, two sound round trips can join into one that fails. |
| What a circuit is | Its anchors | Its relays. A lossy link uses up circuits without limit, and no volunteer enters an inequality. |
| 10,000 files | The list's hash, with the list inside if it fits and beside it otherwise | A Merkle path for each file, which makes 10,000 certificates. |
| An anchor that is disowned later | The first 8 bytes of the key of every anchor that the proofs rest on, with those behind a proved disc | The listed circuits' anchors alone, which miss both proved discs and the circuits that were left out. |
| Exit 0 | Only if all of the content was Proved | Whenever it is genuine, as for an exported Unproved receipt. A script would take that for a proof. |

The size is bounded by a test with the longest policy, 256 circuits of six anchors and 10,000 files. The log leaves out the circuits with the most time to spare until its word fits.

## Cosigners

A cosigner signs only checkpoints, so it cannot sign the log's word itself.

| Option | Outcome |
|---|---|
| Attach a cosigned checkpoint | Rejected. Any public checkpoint would do, so it would show nothing of the item. |
| Make the word a leaf | Not built. Every leaf is a client's signed run, and each fetch would be a write. A false word would be as false inside the tree. |
| Attach a cosigned checkpoint, and prove that it has one record which the sender signed for the item | Chosen. An audit of that same history then finds the item's receipts, and can belie the word. |

The record's context leaves out its policy, which the word has. A fetch reads one checkpoint for each shard, however many items it gets.
To leave room for 15 cosigners and a path of 40 hashes, the word shrank from 29,000 bytes to 25,000. The longest policy then left room for no circuit, so the list of anchors now goes before the last circuit does.

## What it lacks

The counts and times still rest on the log not lying. Only an audit rechecks them.
An editor can fetch an item before its sender's closing count is saved. The desk therefore waits up to 3 s for that, and renews a certificate whose count is open.
