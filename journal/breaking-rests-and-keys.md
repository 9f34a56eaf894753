# Trying to break rests, a silent bureau's verdict, and a change of keys

Somebody who wrote none of the three changes listed what the manual promises of each, and tried it on real processes.
The machine was crowded (three cores, load 40 to 140), so counts are given and no times.

## Rests

| Promise | Tried | Result |
|---|---|---|
| No content of a detoured piece can be read, and P6 holds | `hostile --uploads --load 3`, seed 31, with never-twice clients. Judged by the lab and by `lab_run.py`. | Held: 242 pieces detoured, 105 rests, 71 stops. |
| The same under kills, and with a count that she gave | Eight uploaders, two with a count of 3. Hijacks of 0.05 to 1 s each way. Two clients, the bureau and a relay killed, and the log paused. | Held: 287 pieces detoured, 11 rests, 12 stops. |
| A detour of everything gets no more pieces than before | The lab, eight clients, 25 s, seeds 41 and 42 | 19 and 33 pieces. Before: 34 and 36. |
| The same with `send-file` | 200 ms added at the bureau for 7.5 s, three times each under `echo`, `own` and TCP | 14, 23 and 23 Unproved. Before: 16, 24 and 23. |
| `--max-unproved 3`, `--stop-after 2` | The same, once each | 9 and 4. Before: 8 and 5. Those over the count were under way as the delay began, as far as these figures show. |
| A restart gains a detour nothing | The same, killed and started three times | 4. Before: 11. Counts and rests belong to a session, so a restart does forget them. Only the first probes of the new session stood in the way. |
| A diversion raises an alert | A desk watched all twelve uploads | Twelve alerts |

The lab's pieces are sealed by the product, but their text is the lab's. That a file's name and hash travel inside pieces, and that the inbox's answers hold only a keyed id, was read in the code and not recorded.

The first script started its delay once the inbox held 1.5 MB. That came within three round trips, so it measured nothing. A fixed six seconds gave 200 to 300.

## A silent bureau

Only one bureau had seen two items. The log, every witness and the other bureau then went back to older disks, and the sender lost her outbox.
That bureau was in turn: killed; paused; revoked before the rollback; and killed, then revoked, with a restart and a restore of the directory after that.
Two more runs took the directory back too, and restored the log from a backup. Each was asked while it was silent, once it was back, and when it was silent again.
No outbox, certificate, audit, bundle or repeated `send-file` called content Proved.

An audit still exits 0 while that bureau is silent, as docs/promises.md says. Its line of items counts none as Proved.

## A change of keys

A network with an archive and a rolling backup had its keys changed twice. A second was founded by 0.8.0, changed once by it, upgraded, and changed twice more.
The log was then restored from backups of before, between and after the changes, the last with its stores rebuilt from that backup. The directory was restored from the oldest.
Every story kept every receipt, and certificates were renewed. The old copy of the folder was refused in eleven commands, and after the restore too.

**The directory's retired keys sign for ever.** After both changes, and with the newest `network.toml` everywhere, its replicas were given the very first key from the old copy.
A reporter was told "Proved and saved", an item was stored, the audit and `verify` passed, and `status` said that all was well.
Credentials and the closing of a directory heed only the newest two keys. Snapshots, mastheads and lists of disowned anchors heed all. A snapshot says where the anchors are.
The runbook implied that the second change ended this, and now says that it does not.

Letting a reporter take only the newest two looks like one line, and was not done. She may be given the file before the replicas restart, and a restore may put an earlier key back.
Either would shut her out. It needs a last day, as the log's keys have, and a line in `status`.

An editor who misses the file between two changes is told that an item's "signatures do not show that it is what it says", and how to dismiss it. Only a later line names her `network.toml`.

## Older cases

Ten cases of earlier bugs in keys, restores, certificates and P6 stay mended. `echo-sends-past-the-count` could not finish its set-up, with or without these changes: from writes of 4 kB on, no late reply reached the program.

## Tests that had been replaced

| Test | Verdict |
|---|---|
| An hour of Wi-Fi over TCP | Its limit had gone from 4 to 12. It is 4 again, which the same seed now meets. Which change did that was not looked for, and other seeds were not run. |
| A copy of the folder has no enrolled node's key | It had come to replace every node first. The form without that is back as a known issue. |
| An export from before a change of keys verifies | Looser: it now gives `--trust-retired`. The manual of 0.8.0 promised that old receipts still verify, so a script that relies on that now gets exit 1. |
| A diversion that begins while she has no circuit | It asks for less, and rightly: alerts are promised for Unproved round trips, and it checks that she sent none. |
| A restore between pruned segments | As strict, and both orders are now forced. A sweep that is half done is not. |
| The other known issues of keys, the desk's word, the later hold | As strict or stricter |
