# One history of the keys

## The problem

Thirteen cases had one cause: each reader worked out the network's keys for itself, from the last key in its own file. A take-over starts a second line of successions, and whatever the first line had signed or sealed was then nobody's.

## Overruled keys are retired keys

| Option | Why not |
|---|---|
| A take-over follows the lost change first | The lost folder, or a former operator, would choose the last day of the key in use. A change that came after the question would still be missed. |
| A take-over refuses until the operator has saved the lost keys | It needs a way round for keys that are gone, and an older copy cannot tell which ever reached a host. |
| **Any succession from a listed key adds its keys, as retired ones** | Chosen. Whoever can sign one has retired keys of each kind already, so it gives him nothing. Covers carry their successions, so an item opens even if nobody else remembers. |

The secret of the log's key cannot come that way: an older folder that could work it out could also do so for a former operator. So the replicas keep each one, and give it only to the operator in force.

## Honest evidence under a retired key

Only the option that was chosen was built.

| Option | Why not |
|---|---|
| The new key pins the old tree | An old export has no proof that leads to it, so a forger names a smaller tree. |
| Replicas sign with keys of their own, which the new key lists | Whoever had the hosts can keep one, and forge later at will. |
| An editor has the log countersign her file | An outsider cannot, and a word on a pruned item cannot be checked again. |
| The shard records what it signs | It changes the rules of replication, a full disk would stop audits, and a restore forgets. |
| The list inside `network.toml` | Every node reads that file again every few seconds, and the list grows with each certificate. |
| **The witnesses note it, and a change of keys signs the list** | Chosen. Their notes outlast restores and replacements, and needed no new message. |

The list is closed just before the order, since a former operator can add notes until the witnesses have the new file. It is kept by key, or he could file a forgery under the next key's name and wait.

Some evidence cannot be told from a forgery, and still fails without `--trust-retired`:

- What 0.9.0 or an earlier release signed. Nobody recorded it, and a forger can make the same bytes with the same key.
- What replicas sign between the order and their restart. They then use a key that a former operator has too.
- What was noted only by witnesses that were then lost, or that were down during a take-over.

A former operator can also have a forgery noted *before* the change. At that time he can give any order, so no list could keep him out.

## Old relays

A relay of 0.8.0 reads `network.toml` with the code that its `verify` uses, which trusts every key in `log_keys`. Release 0.9.0 does so too, unless the table `retired` is there.
So a file that such a relay takes, and that lists a retired key, makes both releases pass forgeries. The keys cannot be left out either, since the first of them names the archive's folder.

Dropping the table, or hiding it in a comment, would have kept the relays running at that price. Volunteers get a file of their own instead.

## The directory's new key

| Option | Why not |
|---|---|
| Hand it over only by files | Reporters who have seen it refuse the replicas that have yet to restart. |
| Keep the hosts' keys in the replicated state | A replica on an empty disk must be able to register one, and so could he. |
| **Seal it to host keys that the folder has seen** | Chosen. Only a later signing key can vouch for another host key, and a restore forgets them. |

He still has each node's own key until that is replaced, and can vote and lead as a replica. If he copied `host.key` from a host, he learns the new key as before, so the runbook keeps its second change.
