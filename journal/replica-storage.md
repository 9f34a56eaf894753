# A replica's storage

**Problem.** A log shard grows by up to 20 MB/s, so a snapshot cannot be a copy of the state. Disks fill, fail and rot, and none of that may lose a
confirmed write or serve a wrong byte.

**Append-only files with the same bytes everywhere.** A snapshot is then a small blob and a list of lengths. Any replica's file is a prefix of any
other's, so catching up, repairing and backing up are one operation: fetch a range and write it in place. An empty replica took 1.1 GB in 7 s on
loopback, under a load of 20 MB/s. A key-value store was not built: it would write every receipt again in compaction, and its files differ between replicas.

**A running CRC at the head of each block.** A checksum at a block's end would have to be rewritten as the block grows. This one never changes, and the
last one vouches for the whole file, so blocks of another history in a reused backup folder do not join up.

**Failed writes are repeated, not fatal.** Every write is still in memory until its sync has worked, so doing all of it again is safe even after a failed
`fsync`. One loop covers full and faulty disks, and a replica needs no restart when room returns.

**Damage to the write-ahead log needs no repair of its own.** Cutting the log there gives an old disk, which the recovery rule already handles.

## What the tests and the lab found

| Finding | Fix |
|---|---|
| A file that was dropped while a replica was down stayed on its disk. | Sweep after installing a snapshot, too. |
| With 800 ms syncs, two replicas went through 58 terms in 90 s and elected nobody: an election needs four syncs in a row. | After saving a vote, do not stand for 4 to 8 times as long as that took. The same test now takes 7 to 9 s. |
| In the `replicas` world, damage lay unseen until another replica needed that block: each restart put off the first scrub by a minute. | Scrub from each start. |
| Reading that log showed that a repair asked for a whole 1 MiB chunk, so two replicas with different bad blocks could not help each other. | Ask for the damaged blocks only. |
| A replica that could not open its machine started empty, and all three could have done so at once. | Only once a majority is sound. |
