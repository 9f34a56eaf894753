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

## What it lacks

The log's word is a signature, with no proof of inclusion and no cosigner. So it rests on the log not lying, where an audit's export lets outside cosigners catch a log that does.
An editor can fetch an item before its sender's closing count is saved. The desk therefore waits up to 3 s for that, and renews a certificate whose count is open.
