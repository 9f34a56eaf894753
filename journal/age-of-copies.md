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
