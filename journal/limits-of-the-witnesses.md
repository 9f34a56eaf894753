# What the witnesses cannot do

The manual of 0.7.0 admitted these as limits. Each was taken up as a bug. Where no fix is possible, the argument gives two histories that leave every node which can speak in the same state.

## The directory or a shard goes back with more than one witness

Mostly mended. [Any witness or endpoint that saw more](bugs/hosts-rolled-back-audit-passes.md) closes the directory, or has the shard record its loss. A group that starts waits a second for every witness before it confirms anything, and an audit waits 5 s for every listed endpoint.

What is left needs all of those to be down, cut off or on old disks too. Take a network that loses power at the moment of those disks, and comes back without the sites that are silent here. The same processes then run on the same disks, and get the same packets.
That network must serve, since three witnesses of four are promised to be enough, and a dead bureau must hold up no audit. So this one serves too, until such a node is back.

At first any witness's fork closed the directory. Seed 1 of the search then failed: most of the directory's disks were lost with a change that one witness had and nobody had been told of, and a network that used to recover by itself stayed closed.
A witness does not know whether a quorum took its value, so its word now closes the directory only where two or more witnesses share the directory's hosts. Where they stand apart, and several go back all the same, only the other nodes' bookmarks close it.
Having each round also carry the last head that was witnessed would settle that. It changes the register's format, and was not tried.

One kind of node that runs is not heard, and that is an open bug: a bureau that was added after those disks. The directory and the log refuse its handshake. Its signed snapshot would prove the loss, so a way in for that should mend it, and none was tried.
`known_issue_a_bureau_that_is_newer_than_the_old_disks_of_every_other_node_is_heard` shows it.

Waiting for every witness after each start was passed over. A round needs only a quorum, so the fourth may have missed what was lost, and one dead site would keep the network down after every power cut.

## Other mends that 0.7.0 deleted

The tests that went with c107d497 and 8779bedb were compared with those that took their place. All but these have one that rests on the witnesses, and so holds while at most one of those is old.

| 0.6.0's mend | Is back as |
|---|---|
| Endpoints' marks, and an audit's wait for them | Bookmarks. The wait is 5 s, and not for good. |
| The question to the endpoints about a replaced network | [Witnesses that silence those they supersede](bugs/replaced-network-passes-audit.md) |
| A bureau's mark of a shard that the directory has forgotten | An endpoint shows that bookmark to the audit of every listed shard. |
| Landmarks' word against a directory on old disks | Their bookmarks, while they run. Only an endpoint keeps one on disk. |

## Two replicas of five are forced out, and a third has an old disk

No fix is possible. A receipt is saved on three disks, and all three are then gone: no running node holds its bytes. That is the loss of a majority, of which the promise is only that audits fail.
They do. An opening is witnessed, so the group stops if it lacks one. A lost claim leaves a gap or an unclosed session, and its endpoint's bookmark shows it too if that is 3 s old.
Saving on four disks would not help, since the group must save with two replicas down.

## A shard, the directory and the endpoint all went back before the upgrade to 0.7

No fix is possible. No witness ran then, so every node of the cooperative holds just what it held before those sessions began. A network in which they never began has the same bytes, and its audits must pass.
Only the reporter and an editor who audited in between know more. The editor's own checkpoint does fail her audit.

## A lone witness that gained others goes back to its old disk

Narrowed. Every later witness keeps telling it of the present set, however many changes follow. Before, that ended one change after it had left. An endpoint also learns of the takeover from the log, as an editor does.

What is left is a caller whose file lacks `took_over`, and who asks within 2 s of that start, or while every other witness is cut off from it. Its file and all that it hears are those of a network whose other witnesses have yet to start.
That one must be served: [refusing it was tried](a-former-lone-witness.md), and stopped every trial that grew.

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

- A log leader once answered nothing for 30 s after a pause, just after a change of day. It did not repeat in 44 more pauses, and was not traced.
- A replacement witness once stayed unreachable for 70 s. 72 replacements in the seeded test did not show it.
- A set that 0.7.0 founded has no list of the witnesses that it supersedes, so those are never told.
- A change of replicas that is killed and not run again may leave both sets voting. That was only read, and would cost availability alone.
