# What the witnesses cannot do

The manual of 0.7.0 admitted these as limits. Each was taken up as a bug. Where no fix is possible, the argument gives two histories that leave every node which can speak in the same state.

## The directory or a shard goes back with more than one witness

Mostly mended. [Any witness or endpoint that saw more](bugs/hosts-rolled-back-audit-passes.md) closes the directory, or has the shard record its loss. A group that starts waits a second for every witness before it confirms anything, and an audit waits 5 s for every listed endpoint.

What is left needs all of those to be down, cut off or on old disks too. Take a network that loses power at the moment of those disks, and comes back without the sites that are silent here. The same processes then run on the same disks, and get the same packets.
That network must serve, since three witnesses of four are promised to be enough, and a dead bureau must hold up no audit. So this one serves too, until such a node is back.

That includes [a witness on a host of its own](bugs/witnesses-apart-close-nothing.md), and [a bureau that was added after those disks](bugs/newer-bureau-not-heard.md).

Waiting for every witness after each start was passed over. A round needs only a quorum, so the fourth may have missed what was lost, and one dead site would keep the network down after every power cut.

## Other mends that 0.7.0 deleted

The tests that went with c107d497 and 8779bedb were compared with those that took their place. All but these have one that rests on the witnesses, and so holds while at most one of those is old.

| 0.6.0's mend | Is back as |
|---|---|
| Endpoints' marks, and an audit's wait for them | Bookmarks. The wait is 5 s, and not for good. |
| The question to the endpoints about a replaced network | [Witnesses that silence those they supersede](bugs/replaced-network-passes-audit.md) |
| A bureau's mark of a shard that the directory has forgotten | An endpoint shows that bookmark to the audit of every listed shard. |
| Landmarks' word against a directory on old disks | Their bookmarks and newest snapshots |

## Two replicas of five are forced out, and a third has an old disk

The removal is [refused](bugs/force-bars-the-last-copy.md) if the witnesses hold more than the three. For receipts that are not yet witnessed, the three and the witnesses are just as they would be had nothing been saved.
Only having every receipt wait for the witnesses would change that, and their outage would then lose the claims of payload that still flows. Such a receipt is saved on three disks, and no running node then holds its bytes, although two of those disks may be intact and only silent. That is the loss of a majority, of which the promise is only that audits fail.
They do. An opening is witnessed, so the group stops if it lacks one. A lost claim leaves a gap or an unclosed session, and its endpoint's bookmark shows it too if that is 3 s old.
Saving on four disks would not help, since the group must save with two replicas down.

## A shard, the directory and the endpoint all went back before the upgrade to 0.7

No fix is possible. No witness ran then, so every node of the cooperative holds just what it held before those sessions began. A network in which they never began has the same bytes, and its audits must pass.
Only the reporter and an editor who audited in between know more. The editor's own checkpoint does fail her audit.

## A lone witness that gained others goes back to its old disk

Narrowed. Every later witness keeps telling it of the present set, however many changes follow. Before, that ended one change after it had left. An endpoint also learns of the takeover from the log, as an editor does.

What is left is a caller whose file lacks `took_over`, and who asks within 2 s of that start, or while every other witness is cut off from it. Its file and all that it hears are those of a network whose other witnesses have yet to start.
That one must be served: [refusing it was tried](a-former-lone-witness.md), and stopped every trial that grew.

## Witnesses that 0.7.0 founded do not silence the old ones

Nothing of the new network has the old addresses. 0.7.0 wrote the new `network.toml` into the old witnesses' homes before it retired them, and named each folder by its key alone. The old hosts call no new one.
So the operator must list them, from an earlier file, as a step of the upgrade. It matters only if the hosts that she gave up are upgraded too, since an editor of 0.8.0 cannot talk to nodes of 0.7.0.
`known_issue_witnesses_that_release_0_7_founded_silence_the_old_ones` shows it.

We searched a folder and a backup for the old address, as text and as bytes, after 0.7.0 itself had founded a set. No file had it. The retired home's blank disk would, but `status` deletes that.
Only an empty `hosts/IP` was left, with no port and no tie to a key. These were passed over:

- Dialling every such host at the usual port, with every retired key. That guesses, and the list must still be handed to each witness.
- Having an upgraded shard answer no audit until an endpoint has called it. A sound network whose bureaus are down would then fail its audits, and a bureau that was given up with the old hosts would call them.

## Audits of the days before a founding fail for good

No bug. The lost witnesses were the proof that no session of those days is missing. Endpoints' bookmarks cannot stand in for them, since an endpoint may have been revoked, or have lost its disk, and nothing says so.
For the same reason a group that restarts under new witnesses cannot tell that its disks are the newest. `status` names the cause and the restore that ends it.

## Groups that wait

| What happens | Why it is no bug |
|---|---|
| With two of five down, restarting a third stops the group. | The silent two and the third's lost disk may have saved receipts that the others lack. Going on would lose those with the loss of one disk. |
| After a power cut, a group of three waits for all three. | The same, with the silent one and one old disk. The witnesses cannot settle it, since claims do not wait for them. |
| After a power cut, a group of five waits a minute for the fifth, and then bars it for good. | The fifth may still run, with entries that the others have since replaced, so it may return only as a new member. A longer wait is a longer outage, and a shorter one bars more hosts that boot slowly. |

In each, `status` names the silent replicas and the command that ends the wait, or that replaces the barred one.

After a restore of the directory, nothing is carried until `resurvey`. That is no bug either: the copy may lack the stop of an anchor that has moved, so going on could give a false proof.
Nor is the wait for `confirm-members`, since a lost order may be a revocation. `status` names both commands.

## Leads that are left

- A log leader once answered nothing for 30 s after a pause, just after a change of day. It did not repeat in 44 more pauses, and was not traced. A reading of the replica's locks, the intake and the calendar found no cause.
- A replacement witness once stayed unreachable for 70 s. 72 replacements in the seeded test did not show it.
- A change of replicas that is killed and not run again may leave both sets voting. That was only read, and would cost availability alone.
