# Outside cosigners

**The problem.** The witnesses belong to the cooperative, which can put them back together with the log. An editor who saw the first history notices that. A new editor, or an outsider with a bundle, does not.

**The choice.** The log's replicas offer checkpoints by C2SP `tlog-witness`. A replica appends the cosignatures to the checkpoint that it gives an editor.
Released verifiers already pass over unknown signatures, so the audit, the permit and the formats of exports did not change.

| Option | Why not |
|---|---|
| The editor offers the checkpoint that she has pinned | Nothing binds the log between audits, every editor needs the list, and the cosigner learns her address. |
| The audit pins the last checkpoint that was cosigned in the background | An audit must cover all that was saved before it began. |
| The shard stores cosignatures through Raft | It needs a new command and state format, and a stored one is stale by the next record. |
| Name the cosigners in `network.toml` | That file is in every invitation and bundle. A reader must also choose her cosigners herself, since the cooperative writes that file. |

A cosigner refuses a tree that is smaller than the one it holds, so two offers can overtake each other. The loser takes a new checkpoint and offers that, up to four times.

There is no cosigner by default. The project cannot name a stranger's service for an operator, and a cosigner sees when a small shard grows.

## What was tested

Two processes of `aics-witness` 0.1.0, which is not ours, cosign for a real shard. It needs Python 3.12, so it has an environment of its own.
In one test the log, the directory and every witness go back, and the log grows another history. The audit of an editor with no memory then passes, and `verify --cosigner` fails.
The tests use plain HTTP on loopback. HTTPS and the cost to an audit were not measured.

## Left

A proof from a size inside a pruned tile cannot be made. So a cosigner whose last checkpoint ends in such a tile is stuck until the shard has a new origin.
An editor gets around that by remembering the tree's whole tiles, but the protocol has no such thing. Keeping the hashes of a pruned segment's last tile would mend it for an idle shard.
