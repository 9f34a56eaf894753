# Following the directory's key

## The problem

Every key that had ever signed snapshots was believed for ever, since old receipts name old snapshots. So a former operator could sign a snapshot that misplaces an anchor, and a reporter who got it would prove falsely.
A test showed it: after two changes, a reporter with the newest file still sent under the first key. Lists of disowned anchors had the same fault, and credentials had it until a second change.

## Who needs an old key

| What the key signs | Reader | A retired key |
|---|---|---|
| The head in a lease, plan, contacts or sign | A reporter, now | Vouches for nothing |
| The head in a receipt | `verify` and `audit` | Still serves. The verdict is the log's, which judged by the true snapshot, and the log's key has its own rule. |
| A list of disowned anchors | Reporters and `verify` | Is refused, unless she kept the list herself or gives `--trust-retired`. It keeps out no true list. |
| A credential | Endpoints and the log | Admits nobody new |
| A keyring | A reporter who posts | Is refused |
| The masthead in a stored item | An editor | Still opens it, since sound items wait through a change. The sender's name comes from the directory, if that still has her. |
| A pass, or a head shown to close the directory | Witnesses and the directory | Was refused already |

Planners and relays check no head: they hear the replicas, or pass a sign on unread.

## The options

| Option | Why not |
|---|---|
| A retired key vouches up to a snapshot's number | The forger picks the number. It protects only a reporter who has already seen a greater one. |
| It vouches until a last day, as the log's does | That leaves up to two days of false proofs, by her own clock. |
| Keep the spare, and believe only the file's last two keys | Every copy of the folder has the spare, so it takes two changes and two files for each reporter. One who gets the file before the replicas restart can send nothing. |
| The spare signs for old files, and a new key countersigns each lease | It needs two secrets on each replica, and helps nobody who is not handed a file. |
| **The succession names a new key, and reporters follow it** | Chosen. One change does it, no file is handed out, and the spare is gone. |

Only the last was built.

**She follows only to a key that has signed.** The order comes a moment before the replicas have the key, or long before if the command is killed. Following at the order would have stopped every reporter meanwhile.

**The replicas take the key while they run.** After she has seen it, one stale leader would stop her. Putting it in the replicated state, sealed to each replica, would have been atomic, but he has the replicas' keys too.
So it goes only to a replica's listed address, and one that was down asks to be called. He can still pose as a replica until those are replaced, so the runbook ends with a second change, which now costs reporters nothing.

**She asks when a signature fails.** A field in each lease would have changed a released message, and cost bytes always. A sign carries the last succession, since she may need it before she can ask anybody.

**A take-over makes a new key.** It used to list the key in use again, and after a restore an earlier one. That would now bring a retired key back into force.

## What it costs

| Case | Measured |
|---|---|
| A new client's first message after a change, in the engine's simulator | At first 910 ms against 170: the plan came before the keys, and counted as lost. It now asks again at once, and a test holds it to four more round trips. |
| Six reporters sending on real processes, through four changes, with replicas killed and paused and no file handed out | 1,420 saved, none lost, none refused for a key. One was refused for want of a plan, just after all replicas had restarted. That was before the mend above. |

Two caches also kept heads of the old key: an endpoint's for 1 ms a relay, and a landmark's for 5 ms. They were harmless while old keys were believed, and are now renewed at a change.

A wrong guess: the sends of 2 to 5 s in that run looked like the change's cost. They came as often before any change.

## Left

A reporter who has not connected since the change cannot know of it. A reporter who has missed two changes, and all of whose bureaus have gone, needs a new file, as she did before.
