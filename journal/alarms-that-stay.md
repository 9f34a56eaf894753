# Alarms that stay

Three known issues looked like false alarms. Each way to silence one would have hidden a true loss or a misplaced anchor, so each stays, and says what is known. None of the options was built.

## A copy that is over 64 days old

A shard's head has a root for each of its last 64 days, and older days share one. A restore from an older copy fails the audits of all the days that share a root with the copy's last.
In a log of 200 days, a copy of day 97 also fails day 96. The audit says that the shard *may* lack receipts of those days.

| Idea | What is wrong with it |
|---|---|
| Pass the days before the copy's last | A wrong date can file under such a day again. A test has two such histories, whose heads differ only in roots that the copy cannot work out. |
| Have the head say that its days never went back | The copy may end in commands that no witness heard of and the shard later lost, so its last day bounds nothing. |
| A root for every day | The head would grow by about 7 kB a year, and every witnessed write carries it. Any fixed number only moves the limit. |

## Reporters who lie together

`faster_than_light` rests on reporters' own timings, which no node can repeat. Two who lie look like two who have found a misplaced anchor, and that anchor could give false proofs.
Asking for more reporters moves the limit, and misses an anchor that few use. So `status` fails, and now says that the reporters *say* so, and that no node can tell whether they lie.

## Pruned receipts beside a held one

A copy can have a held receipt that the shard had lost before it pruned that day. The copy's segment may be that receipt's last home, and a segment is kept or deleted whole.
Deleting single receipts needs a new format of segment, and was not tried. The restore kept the segment in silence. It now names the day, so that the operator can prune it again once the hold is released.

## Unknowable, or only unbuilt

Three rows were then added to the promises' table of what no node can know. A review took two out and narrowed the third.
That table is for histories that leave the nodes in one state whatever is built, and these rested on choices of ours.

| Row | Who could know | Outcome |
|---|---|---|
| The old copy | The witnesses heard every day's root, and could keep those beside the head, where no write carries them. | An open bug, with its expected failure back |
| Reporters who lie | The two anchors stamped the cells, so they know the true time. They keep and sign nothing of it. | [Mended since](bugs/two-reporters-fail-status.md) |
| A [sum of marks](sums-of-marks.md) that nothing makes up | The directory knows the sums of the instances that share an inbox. The witnesses heard the sums for which the head has no room. | Two open bugs, each with an expected failure. The row stays for lost witnesses alone. |
