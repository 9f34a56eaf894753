# Counting a file's attempts from the log

The list of attempts has since moved to [the witnesses](attempts-at-the-witnesses.md).

## The problem

`send-file` exits 0 only if every attempt at the file was Proved. Three memories stood behind that: a record in her home, written ahead of each megabyte; a mark in
another folder of her home; and a note of each attempt at the inbox. A home that was put back lost the first two, and another bureau lacked the third. Inboxes with
several stores made it worse, since the notes were neither replicated nor shared between instances.

## The rule

The log saves a session's opening before any payload, and no session can hide from it. So the opening names the file by a keyed hash, and the log is asked.

| Question | Chosen | Rejected |
|---|---|---|
| What the hash covers | Her key, the contents, the policy, the story as an audit compares it | The upload's id. It includes `--bureau` and the name, so the same bytes sent to a second bureau would have started from nothing. |
| When to ask | Once the file is stored. It costs a round trip, a read of the directory and one of each shard at the end, and nothing before the first byte. | At the start, which misses a copy of her home that sends meanwhile, and receipts that this very command carries to the log. |
| How a shard finds the sessions | A file with a 40-byte row for each session that names an item | The segments' indexes. That was the first design, and it reads every row of every segment for each file that anyone sends. |
| A pruned day | The rows outlive pruning, so only a file that had an attempt on that day is in doubt | "Any pruned day cannot tell", which never gives exit 0 on a network that prunes. "Pruned days do not count", which is the wrong answer again. |
| A restore that lost days | Doubt for a week, and for good if the file was on her disk by then | Doubt for good for all files, which makes the exit code useless after one restore. |
| Sizes | An earlier round trip counts as full | Sizes in receipts, which would tell editors more and change a stored format. Exact bytes in her home beside the log's count, which is two sources to reconcile. |

The restore's row is a judgement, not a proof. An attempt is missed if the log lost the whole of it, and the next comes over a week later with a fresh copy of the file, from a home that has no record of the first.
At first an intact home did not help, which was worse than 0.6.0. Her record now keeps the day of its first attempt.
What the inbox holds is a weak check beside that: the log's round trips count as full, and a real upload of 300 kB took 63, which would explain 2 MB.

Neither rejected design was built, and the time that the question takes on a large shard was not measured.

## Load

An endpoint has one question under way for each reporter, and fills in her key itself. A replica gives all questions together one thread, in steps of
one read of the rows or one segment, first come first served. A first attempt reads no segment, since the session that asks is left out.

## What went

The write-ahead record and the carrier that enforced it, the mark, the attempts' tags, and the inbox's notes. Her home keeps the bureau and the day that the file began at, and the counts of earlier releases.
