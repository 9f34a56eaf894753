# How the log stores a receipt

## The problem

Full load is 2.9 billion receipts a day, and the aim is 96 bytes each. A signature alone is 64 bytes, a circuit's details
about 300, and a Merkle tree with every node stored another 64 a leaf. One signature was meant to cover many claims, but a
client cannot wait long for its notice, and most clients are slow. In a lab run of `fenwater` at scale 0.05, 79,572
receipts came in 46,360 runs: 1.72 claims a run, and 81% of runs had one claim. So a run of one claim had to fit.

## Choices

The byte counts of the options that lost are worked out from the encodings, not measured.

| Question | Options | Chosen |
|---|---|---|
| Contexts | Its hash in each record (32 bytes); whole, once a segment (about 300 a circuit); in shared parts (about 25 for a known session) | Parts. A record names its context in 1 to 3 bytes. |
| Tree | Every node (64 bytes a leaf); leaf hashes only (32); from 64 leaves up (1) | From 64 up. A proof rehashes one tile's records. |
| Signatures | One for each run; chain a session's runs and keep the last | One each. A chain would make an exported receipt depend on later ones. |
| Finding a story | An index by story and client; a scan that skips segments whose sessions do not match | The scan at first, which needs no bytes. Then [an index](large-log.md). |

Measured with `bench/log.sh`, 2 million receipts from `fenwater`'s clients, checksums included:

| Claims a run | 1 | 1.5 (modelled mix) | 2 | 8 | 64 |
|---|---|---|---|---|---|
| Bytes a receipt | 86.8 | 62.5 | 50.8 | 23.7 | 15.3 |

A log in which nearly every receipt starts a new session on new relays takes about 243, since nothing is shared.

## Retries

Knowing every run for ever needs memory without end, or an index on disk that would be a fifth of the record's size.
Ranges of numbers for each session are small, but cannot tell a retry from a different claim with the same number, and
would then call something saved that was not. So replicas remember the hashes of the last 400,000 to 800,000 runs, a later
retry is stored twice, and readers count each id once. If two claims with one id differ, the audit counts the worse.

That memory decides what is appended, so it must be the same on a replica that restarted. It is read back from the log,
and again after pruning. A seeded test restarts one replica at random moments and compares its files with a steady one's.

## Pruning

Segments are padded to whole tiles, so that deleting one never takes records that a neighbour's proofs need. A checkpoint
that ends inside a pruned tile cannot be proved any more. An editor therefore also remembers the root up to her last whole
tile, and falls back on it only when shown a signed record of that pruning.

Two mistakes were found by reading the first version. A full disk refused every command, pruning included. And a leader
with its clock set back would date new receipts in the past, where the next pruning deleted them; a segment now counts as
no older than those before it.

## The export

Signing each JSON field invites one to be forgotten. Instead a line carries the signed bytes, and `verify` writes the
line again from them and compares. The test changes every field, and every character of every string. The cost is size:
3.7 KB a line in that lab run, most of it Merkle paths.
