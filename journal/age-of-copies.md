# Knowing how old a copy is

## The problem

Some S3 servers answer before they sync, and [a power loss](power-and-hosts.md) once took 32 segments that the replicas had just dropped.
The first mend had the leader wait `settle_s` after each write that it knew of, and after taking the lead. A review found what that misses:

- A write that lands but reports an error. The next reading finds the copy sound, and nothing has restarted the wait.
- A repair that has written and not yet returned, while a drop reads the same copy.
- A deposed leader's write, which can land at any time.

And a shard whose leader changed more often than `settle_s` dropped nothing. The root of all four is that the writer kept the time, and only the store sees every write.

## Options

Only the last was built. The others lost on paper.

| Idea | What is wrong with it |
|---|---|
| Restart the wait before each write, and again after it | It misses a deposed leader's. A full third store, whose writes always fail, would hold every drop. |
| Put each write in the replicated log first | A write can land long after its entry, and the entry needs a date from some replica's clock. |
| Compare the chunk's date with that of a fresh mark in the same store | It keeps no state, but a store whose clock is set forward makes every copy look old. Clocks are set just after a power cut, which is when copies are repaired. |
| Write only if the chunk is absent | A damaged chunk is not absent, and not every S3 server takes the condition. |
| List the copy twice, `settle_s` apart, and compare | Chosen. It takes each chunk's size, date and ETag, and reads no meaning into them. |

The ETag alone would not do. A repair writes the same bytes, so their MD5 is the same.

The reading must *begin* after the wait. A server that keeps names and bytes apart could lose the bytes in a power cut and list the same version.
The second listing must follow the reading, or a repair could slip between them.

Every replica lists each new copy, which costs it one call for each object and store. A new leader so has old listings of its own. One that has just restarted waits afresh.

## Measured

Three replicas, a folder and SeaweedFS, with `settle_s = 25`. One run each, on a busy machine.

| Fault | Before | After |
|---|---|---|
| Another program writes the bucket's copies again, last at 26 s | Dropped 1.8 s after that write | Dropped 28.5 s after it |
| The leader is paused for 5 s in every 13 | Nothing dropped in 95 s | Dropped after 28 s |

The power losses were not repeated.

## What it rests on

A store must sync within `settle_s`. It must also keep an object's old bytes until the new ones are on its disks, since a late write can replace a sound copy after the drop.
No rule for dropping can stand in for that, because such a write may come at any time.

## A version can come back

The rule took two equal listings to mean that nothing was written between them. A review found that a power cut breaks that.
A copy is missing or damaged, and is listed so. The reading repairs it, the power cut undoes the repair, and the second listing matches the first.

A mock bucket showed it on three real replicas. It synced after 8 s, dated its writes in seconds, and for 40 s lost each unsynced copy just before that was listed. `settle_s` was 10. One run each.

| The bucket | With two listings | Mended |
|---|---|---|
| Loses the copy | Dropped at 11 s, with no copy in the bucket | Dropped at 52 s, with a sound copy |
| Leaves zeros in it | Dropped at 11 s, with only zeros there | Dropped at 51 s, with a sound copy |
| Lists only what it has synced | Dropped at 21 s, with sound copies | Not run |
| Has no fault | Not run | Dropped at 11 s |

A replica's own repair now starts the wait again, and a third listing just before the reading shows an earlier leader's.
One case is left, which no listing shows. Another task's repair and the power cut would both have to fall within one reading, and the server be back by its end.
Comparing the version that comes with each chunk would close that, and was not built.

## The version that comes with the bytes

That case was then closed. A lock between repairing and counting was the first idea, and was not built: it cannot hold back a deposed leader's late write.
Comparing a reading's version with a listing's was dropped too, since a server may date the two differently, and nothing would ever count.

A replica now asks for each chunk's version with `HEAD`, and takes the same fields from the answer that brings the bytes. That replaces the listing before the reading, and the note of a replica's own repairs.
It costs a call for each chunk where there was one for each object.

In a new mode of the mock, another's repair lands just before each read and is undone just after, for 40 s. In its older modes, the power now also goes before a `HEAD`. One run each.

| The bucket | Outcome |
|---|---|
| Undoes another's repair, with the rule of listings | Dropped at 11 s, with no copy in the bucket |
| The same, with the new rule | Dropped at 51 s, with sound copies |
| Loses the copy, or leaves zeros in it | Dropped at 22.5 s and 21 s, with a sound copy |
| Has no fault | Dropped at 11 s |
