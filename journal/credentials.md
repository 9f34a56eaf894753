# Credentials in place of the roster

**Problem.** Every endpoint and log replica held every member, and got them all in one reply at each start. The directory wrote them all in each save, which is every
ten seconds. Each operator's command fetched them all, and rewrote them in her folder. A reply may take 128 MiB, which three million members pass.

## What it gained

`bench/members.py`, with a development build on four cores of a busy machine, which also ran all ten replicas. The members are invitations but one, since three million
real joinings would take hours. The earlier build has no bulk invitations, so its members were founders, and one command holds about 340,000 of those.
Starts of the endpoint are medians of nine, `status`, `revoke` and the directory's start are medians of three, and the rest are single runs.

| Enrolled | Roster, 30,000 | Roster, 300,000 | Credentials, 30,000 | Credentials, 3 million |
|---|---|---|---|---|
| An endpoint's memory, MB | 42.5 | 120.7 | 36.3 | 35.8 |
| Its peak while it starts, MB | 44.7 | 165.0 | 31.2 | 31.3 |
| From its start until it is listed, s (worst) | 0.29 (0.37) | 0.65 (0.75) | 0.29 (0.37) | 0.26 (0.37) |
| A log replica's memory, MB | 43.8 | 115.0 | 37.5 | 34.8 |
| A directory replica's memory, MB | 57.9 | 252.8 | 44.7 | 383.9 |
| `status`, s | 0.14 | 0.89 | 0.10 | 0.09 |
| `revoke`, s | 0.17 | 1.45 | 0.08 | 0.10 |
| Five directory replicas start at once, s | | | 1.1 | 5.0 |
| Inviting them all, s | | | 1.3 | 122 |
| The first backup, and the next, s | | | 0.3, 0.2 | 1.0, 0.3 |
| Filling five homes in a restore, and starting them, s | | | 2.8, 1.2 | 45, 7.7 |

The first four rows are the credentials' gain. The others are that of the directory's pages.

## What a credential says

I built only the last of these. The others lost on paper.

| Option | Why not |
|---|---|
| No credential: each node asks the directory, and remembers | A log's new leader would ask about every active client, and could save nothing while the directory is down. |
| A date of expiry | It rests on clocks, and a reporter who was away must be let in anyway. |
| A serial number, and a floor that rises | A hello has 170 bytes behind six relays. Her key, her signature and the directory's leave 8. |
| A MAC under a key that the endpoints share | It is shorter and quicker, but any endpoint could then invent a reporter for the log. |
| **A signature over her key and an era, which is not sent** | A node tries at most two eras and two keys, and the first nearly always holds. |

I counted the hello at exactly 170 bytes, and every test of real processes passed, since none that I ran has six relays. A unit test found that it was longer: the encoding puts a length before each key
and signature. The credential now goes bare, and the sender's number has 7 bytes.

## A restore

My first plan was to make the list of revocations outlast a restore, through the operator's folder and the witnesses. But a reporter may have joined *and* been revoked after the backup.
Neither the backup nor the folder then has her key, while she has a credential. So a restore voids every credential instead. The table of members is then the only truth, and restores already guard that.

The same step bounds the list. An era ends after 16,384 revocations, and the list drops the era before last. One order ends at most one era, so revoking a whole newsroom closes nobody else's circuits.

## A caller with no credential

Refusing her, and asking the directory meanwhile, would cost her a second circuit. Accepting her on trial would give any key a circuit's memory. So the endpoint keeps her create, and takes it again
when the directory has answered. One path thus serves new homes, homes of earlier releases, invitations, new eras and restores. The answer is from a confirmed read, so it is final.
That let the refusal "not yet known" go, with the client's arithmetic on its age.

The cost: such a caller gets no circuit while the directory is down. She could have had no lease either, but she could have handed in old claims.

## The log

The log could have taken the endpoint's word for her. It checks the signature, once for each client, so that no bureau alone can file receipts under a key of its own making.
A new leader pays that for every active client. I have not measured it under load.

A reporter also reads her receipts straight from the log, whose handshake refused every key that it did not hold. It now asks the directory about a stranger before it reads any request, for 32 at a time.

## The directory's table

An embedded database would have needed its own ways of copying, repairing and backing up. Append-only files have those already. So changes gather in a page, and a full page is appended.
The operator's folder keeps the same pages under their hashes. Pages are never merged, so a member who was invited and has joined has three rows.

Replicas' files must be equal byte for byte, and an upgrade opens saves of different moments. So no command of an earlier release seals a page or lists a revocation, and the first page notes no removal.

A search by name reads the table in parts, with commands applied between. A reporter who joined meanwhile could move to a part that was done, so `revoke` missed that key.
The search now makes a second pass if anyone has joined during the first.

Each joining used to wake every follower, and each endpoint then rechecked all its circuits. A joining now wakes nobody, until a follower has missed 256.

## What would cap a hundred times

A replica holds about 115 bytes for each member, and reads them all at its start. A save still has 9 bytes for each order and 42 for each key that was ever revoked, and each command fetches the former.
So millions of invitations should be made in bulk. A restore sends the members in 32 commands, which hold about ten million with short names. Editors are still in every endpoint's roster.
