# Replacing the operator's key

## The problem

`change-keys` left the operator's own key alone. A copy of her folder from before, given only the public `network.toml`, enrolled an editor who then opened new items. A script showed it twice in two runs.

## How the others learn of the new key

| Option | Why not |
|---|---|
| List a spare ahead, as for the signing keys | Whoever has left has the spare too, and 0.8.0's files list none. |
| Only by `network.toml` and a restart | The old key rules until the last restart, `status` cannot read half of the replicas meanwhile, and no reporter can post until she has the file. |
| A call that shows any node a signed successor | The former operator could show his own to a node that was down. |
| **A member of the roster, signed by the key before** | Chosen. |

Only the last was built. As a member it rides on what orders already have: one turn, so a rival change is refused; the witnesses; the feed to the log; the folder's copy; and restores. No stored format changed.
A cover carries the successions, so a reader with an older file needs no call and keeps no state.

A file that is handed out overrules any succession from an earlier key. That keeps 0.8.0's way out of a lost folder, `--only-spares`, and is the answer to a former operator who changes the keys first. The root of trust is who can write on the hosts.

The witnesses' set is signed again with the same generation, and its signature no longer counts in comparing sets. A new generation would have needed a new witness to begin it.

## Retired keys of the log

The design pinned each shard's last checkpoint, and let a retired key verify only what that covers. Offline, that cannot be shown of any smaller tree without a consistency proof, which no old export has.
So either every old export fails, or a forger names a smaller tree. The replicas also sign with the old key until they restart, which is after the pin.

`network.toml` names a last day in its place, since each receipt and certificate signs its day. A retired key can still forge the past, so `verify` says when only such a key vouches, and a fetch renews the certificate.

## One change shuts a copy out of the log

The spare was the hole: it is listed ahead so that nobody needs a new file, and so every copy of the folder has it. After one change a copy signed as the log and opened new backups.
Reporters turned out never to check the log's key. Only editors and outsiders do, so only the directory's key needs a spare.

| Option | Why not |
|---|---|
| Keep the spare's secret out of the folder | Whoever ran the network had that place too. Anything that an old file accepts, an old folder can sign. |
| Sign with both the spare and a new key | Only checkpoints can carry two signatures. Permits, certificates and records of prunes have one. |
| A new key, and every editor needs the file at once | Her fetches and audits would stop after each change, which 0.8.0's did not. |
| **The succession names a new key of the log's** | Chosen. A reader gets it with the list of shards, at no further call, and writes it into her file, which retires the old one there too. |

The key is worked out from the operator's new one, so a change that is cut short needs no further mark. It is listed twice, because "in use" has always meant the last but one, and "may write a register" the last two.

**Retired keys.** A last day stopped forgeries of the future only, and `verify` exited 0 on a backdated one. Nothing in a file shows when it was signed, and a cosigner would sign the forger's extension of the tree as readily.
So `verify` now fails it, and the reader who knows that her file is older says so with `--trust-retired`. The permit counts too: with a retired key's, anybody could seal a bundle as an editor. The cost falls on exports of days that have since been pruned, which cannot be renewed.

**The archive.** Adoption already let an object have a key of its own, so a change of key is one command that notes the old key for each object. The command carries the signing key's place in `network.toml`.
"Any key that is new to the shard" would have let a replica that slept through two changes bring the middle one back. Sealing old objects again was passed over: it rewrites the whole archive, and he may have copied it already.

**Nodes' keys.** An anchor's key is its name in snapshots and surveys, and a replica's is its seat, so none can change in place. The commands that replace a node were enough. What lacked was knowing which were left, so `status` names them, and a test replaces all ten nodes of a running network.

The directory's key then still took a second change. [Reporters now follow it too](following-the-directorys-key.md).

**A revoked reporter's name.** Where only a retired key vouches for an item's sender, the desk shows the directory's name for her. It has none for one who was revoked, and the desk then showed the retired key's. It now shows that as a guess: "a revoked reporter, perhaps ana". The key alone would have hidden an honest sender from her editor.
