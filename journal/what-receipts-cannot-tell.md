# Known issues of audits and alerts that have no fix, or are no bug

## An audit that did not name an unclosed session

[One check](promise-check.md) saw one of 16 audits from one folder fail to name a session that had no closing count, and kept neither its output nor its exit code. So a false pass was not ruled out.

That run was repeated on 0.7.0, over UDP: 27 stories whose apps were killed with their standing counts, each audited twice, 16 at once, and then twice more while replicas and witnesses were paused in turn.
All 108 audits exited 1 with the fault `unclosed`. In 104 every such session was named. The other four were of a story with twelve, of which a report counts all and names ten.

The code agrees. Payload leaves only after the witnesses hold a head with its opening, an audit stops unless its trees extend those heads, and any session with a record and no count is a fault.
Two things give the symptom without a pass: the ten examples, and an audit that ended with an error because it [timed out on the folder's lock](bugs/audits-at-once-time-out.md).
The second fits best, since 16 audits shared a folder on an overloaded machine, and the same audit alone named the session. It is mended. Which one it was that day cannot be known.

## A session that a restart of her machine leaves without a count

This is one matter in two forms: a `send-file` that is killed before it sends and whose machine then restarts, and any attempt that is killed while it sends.

Take two histories. In the first, her machine stops while the session is at rest. In the second, one more round trip leaves, a diversion swallows it, the machine stops, and its disk comes back as it was a moment earlier.
No node has heard of that round trip, and her disk is the same in both. Whatever closes the first session closes the second, and hides an Unproved round trip. A home that was put back is an ordinary fault here, so no fix is possible.
An attempt that is killed while it sends is the same, with no need for the old disk, since its last round trips are only in memory.

A third form, after a `send` by the app, is [mended](bugs/restart-fails-confirmed-send.md). In the other two, no command has exited 0, and the audit says what is true: that the session's last round trips may be missing.

`send-file` once [exited 0 while its story's audit failed](an-opening-that-came-late.md), for a killed try whose opening came late. Her next command [closes such a session](counts-that-outlive-a-kill.md), so that is left only after a restart, as above.

## An attempt that nobody has on record

If her home, the log, the witnesses and [the inbox](bugs/certificate-passes-after-founding.md) have all lost an attempt, every disk is as it would be had she never made it. The same holds for an attempt by 0.6.0 that her home and the inbox have lost, since its sessions named no file.
Exit 1 for those is exit 1 for every first upload. What can be known is said: `send-file` and `verify` name the day on which the witnesses were founded anew, and an item with an attempt by that day has content that is not known.

## An attempt by 0.7.0 under another spelling

Its tag is a hash of the policy as typed, and an alliance's name is free text, so the tags cannot be listed. Two ways were weighed, and neither was built.
The inbox could say which of her home's old tags had this file, but not under which policy or story, so sound files would fail. The log knows each tag's policy, but must be searched once for every file that she ever sent.
Both need her old home. It takes a policy with an alliance or several areas, and the same file sent before and after the upgrade.

## A file's verdict while a shard is down

A lone witness may have come back blank, and witnesses that were founded anew do not fence the old ones, at which a replica may still note attempts. Either way the silent shard may hold the only record of an Unproved attempt.
Exit 0 would trade a right answer for availability. The file is stored all the same, and the same command gives the verdict once the shard is back. So this is no bug.

## A certificate rests on the log's word

A certificate is promised to be under 32 kB for an item of any size, so it cannot hold the item's receipts. Even all of them would not show that there are no others: an audit too takes the log's word that it was given every record of a story.
The manual says whose word each part is. `verify` redoes the worst inequality of each stage, and works the verdict out from the signed counts. So this is no bug.

## Diversions that raise no alert

An alert is promised for a diversion that lasts three seconds on a circuit with a known usual time. One that drops every packet looks like a dead relay, and one that is there from the start like a slow one. A congested link delays every packet, as a detour does.
No rule on times tells those apart. A lone `send`, or a command's last three seconds, could be watched only by keeping a command running after its work is done. That was not built. In each case the round trips are Unproved, she is told, and the audit fails.
