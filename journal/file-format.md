# One checksummed file format, and where migrations live

**Problem.** Each part that needed a file to show damage had written its own. There were five formats in six places.

| File | Format | Released |
|---|---|---|
| A replica's `wal/` and `manifest` | Records of length, CRC-32 and body; the first is the version | Yes |
| A client's ledger | A line of text; then 8 bytes of SHA-256, length and body | Yes |
| The operator's `orders`; an anchor's notes (a second copy of the code) | Body, then SHA-256 | `orders`, in three versions |
| A witness's registers and attempts | SHA-256, then body | No |
| A node's bookmark | Body, then a hash of the body encoded again | No |

| Option | Why not, or why |
|---|---|
| A new format with SHA-256 and a name for each kind of file | It would migrate every replica's log and every backup, which matter most, and would put a slower hash on the path of each saved receipt. Not built or measured. |
| Body, then SHA-256 | A file that grows cannot use it. |
| **The replicas' records** | Chosen. They serve both files that grow and files that are replaced, and no replica's bytes change. Only the ledger and `orders` need a migration. |

The cost is a shorter check. Random damage to a witness's file now passes once in 2^32, and must then still decode. The replicas
already rested on that, and no file's hash had a key, so none kept out a forger. A replica's `files/` keep their blocks of 4 KiB,
since they are read and mended at any offset. An invitation's check is part of a text that people paste, and is no file.

## Two traps

**The ledger needed a new extension.** The plan was to keep `*.ledger`. But 0.6.0 takes a ledger that lacks its first line for a
damaged one, and deletes it at its first commit. One run of the old program would have deleted a reporter's unsaved receipts. This
was found by reading. New files are `*.commits`, which it does not list, and going back no longer needs files moved by hand.

The migration itself needed no new mechanism. A program already takes over the ledgers of ended programs: it writes and syncs its
own, and then deletes theirs. The old reader also drops the four slots for positions and clocks, so `Slot` no longer has them.

**A new `orders` begins with the byte 1**, the length of its version. So does the `orders` of 0.4 and 0.5, which has no checksum. A
file with a sound header is therefore never offered to the old reader. One with a damaged header is, and a test shows that no
value of any one header byte lets it pass, for an empty record and a real one.

## Migrations

Old saves and old logged commands are now read in `released` modules beside each machine. The variants stay in each `Command`, with
one line each in `apply`, since the encoding knows a variant by its place. A catch-all arm would have been shorter, but the compiler
would no longer notice a forgotten command. The directory's `order` had served both kinds through an `Option`, and is now two
functions.

A first draft moved the fallback to a release's guards from `Memories::recall` up into the engine. The compiler showed a second
caller, which rewrites her choices without a running client, and would have dropped those guards. The fallback stayed.

## What served only old programs

- `Answer::Again`, a second datagram with each reminder, for relays of 0.5.0.
- `orders.before-upgrade`. The upgrade's first step copies the folder. With no copy, 0.6.0 restores without `orders`, which was tried on its stored network.
- The test of a rolling upgrade. No earlier release shares this one's versions, so it could not pass.

The `Bytes` of an old upload's counts and the `herding` keys stay, since they read what users stored. Call names keep their numbers,
since a bare name would be one that an earlier release answers with another meaning.

## Checks

`alibi doctor` was killed before each sync, removal and line of output while it took over a real home of 0.4.0, 0.5.0 and 0.6.0.
That made 39 kills, of which 9 left both files. After the next start, a reader written in Python found every run, the snapshot's
number and the contacts unchanged. A home from before 0.4 opens its store only once a landmark answers, so unit tests cut the new
file beside those releases' real ledgers instead.

One end-to-end test had read `orders` by skipping its first byte. A search for the file's name listed it among thirty that only copy
the file, and it was found only when it failed.
