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

## What it leaves

A copy of the folder has the spares that the change puts to use, every node's key, and the archive's. The runbook says what to do of each. Retired keys of the directory are not limited.
